// Finds a server that answers, without waiting for the timeouts of silent ones.
import { sleep } from "#platform";

import { toError } from "./errors.js";
import { ValidatorLink } from "./validator-link.js";
import type { LinkContext } from "./validator-link.js";

const hedgeDelayMs = 100;

export interface LinkTarget {
  readonly address: string;
  /** Absent for a seed. */
  readonly consensusKey?: Uint8Array;
}

export interface RaceResult {
  /** Of the first target that served its epochs. */
  winnerIndex: number | undefined;
  /** By address, the attempts that failed before that. */
  readonly failures: Map<string, Error>;
}

/** Tries `targets` in order. Each attempt starts when the previous one has failed, or has lasted `hedgeDelayMs`. */
export async function raceLinks(
  context: LinkContext,
  targets: readonly LinkTarget[],
  timeoutMs: number,
  signal: AbortSignal,
): Promise<RaceResult> {
  const result: RaceResult = { winnerIndex: undefined, failures: new Map() };
  const attempts = new Map<ValidatorLink, Promise<void>>();
  const closeLinks = () => attempts.forEach((_, link) => link.close());
  const runAttempt = async (link: ValidatorLink, { address, consensusKey }: LinkTarget, index: number) => {
    try {
      const { epoch } = await link.open(address, consensusKey, timeoutMs);
      if (epoch === 0) throw new Error("the chain has no epoch key yet");
      result.winnerIndex ??= index;
      closeLinks();
    } catch (error) {
      if (result.winnerIndex === undefined) result.failures.set(address, toError(error));
      link.close();
    }
  };
  signal.addEventListener("abort", closeLinks);
  for (const [index, target] of targets.entries()) {
    if (signal.aborted || result.winnerIndex !== undefined) break;
    const link = new ValidatorLink(context);
    const attempt = runAttempt(link, target, index);
    attempts.set(link, attempt);
    await Promise.race([attempt, sleep(hedgeDelayMs)]);
  }
  await Promise.all(attempts.values());
  signal.removeEventListener("abort", closeLinks);
  return result;
}
