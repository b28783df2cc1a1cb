// A direct client's logged-in links to the other validators, so that asking a leader takes one round trip.
import { drawBackoffMs } from "./backoff.js";
import { toError } from "./errors.js";
import type { ValidatorInfo } from "./schema/chain.js";
import type { ValidatorMessage } from "./schema/messages.js";
import { checkLogin, ValidatorLink } from "./validator-link.js";
import type { LinkContext } from "./validator-link.js";

const keepaliveIntervalMs = 15_000;
const maxTimeoutExponent = 4;
const maxHeight = 2n ** 64n - 1n;

export interface LeaderListener {
  /** May throw, which closes the link. */
  onMessage(message: ValidatorMessage, validator: number): void;
  onClose(cause: Error, validator: number): void;
}

interface Entry {
  readonly link: ValidatorLink;
  isLoggedIn: boolean;
  failureCount: number;
  /** Of the next keepalive or, once the link is closed, of the next attempt. */
  deadlineMs: number;
}

/** A timeout closes the link, which `runLink` reports. */
function probeLink(link: ValidatorLink, timeoutMs: number): void {
  link.requestReply({ kind: "statusRequest", knownHeight: maxHeight }, "status", timeoutMs).catch(() => {});
}

export class LeaderLinks {
  private readonly entries = new Map<number, Entry>();

  constructor(
    private readonly context: LinkContext,
    private readonly listener: LeaderListener,
  ) {}

  findLink(validator: number): ValidatorLink | undefined {
    const entry = this.entries.get(validator);
    return entry?.isLoggedIn === true && !entry.link.isClosed ? entry.link : undefined;
  }

  /** Whether the last attempts have failed for a quorum of validators other than `ingress`. */
  isQuorumUnreachable(ingress: number): boolean {
    const indexes = new Set<number>();
    for (const [validator, { isLoggedIn, failureCount }] of this.entries) {
      if (validator !== ingress && !isLoggedIn && failureCount > 0) indexes.add(validator);
    }
    return this.context.verifier.getCommittee().exceedsThirds(indexes, 2);
  }

  /** Opens, keeps alive and closes links. None is opened to `ingress`, which the session is connected to. */
  maintainLinks(ingress: number, timeoutMs: number): void {
    const committee = this.context.verifier.getCommittee();
    const nowMs = performance.now();
    for (const [validator, { link }] of this.entries) {
      if (!link.isClosed && committee.findValidator(validator) === undefined) link.close();
    }
    for (const validator of committee.validators) {
      const entry = this.entries.get(validator.index);
      if (entry !== undefined && nowMs < entry.deadlineMs) continue;
      if (entry !== undefined && !entry.link.isClosed) {
        entry.deadlineMs = nowMs + keepaliveIntervalMs;
        probeLink(entry.link, timeoutMs);
      } else if (validator.index !== ingress) {
        // One per call, so that the handshakes do not block the event loop together.
        return void this.runLink(validator, entry?.failureCount ?? 0, timeoutMs);
      }
    }
  }

  /** Subscribes to the schedule of `source`, and to no other. */
  setScheduleSource(source: number | undefined): void {
    for (const [validator, { link, isLoggedIn }] of this.entries)
      if (isLoggedIn) link.setScheduleSubscription(validator === source);
  }

  probeLinks(timeoutMs: number): void {
    for (const { link, isLoggedIn } of this.entries.values()) if (isLoggedIn) probeLink(link, timeoutMs);
  }

  close(): void {
    for (const { link } of this.entries.values()) link.close();
    this.entries.clear();
  }

  private async runLink({ index, addresses, consensusKey }: ValidatorInfo, failureCount: number, timeoutMs: number) {
    const link = new ValidatorLink(this.context, (message) => {
      checkLogin(message);
      this.listener.onMessage(message, index);
    });
    const entry: Entry = { link, isLoggedIn: false, failureCount, deadlineMs: Infinity };
    this.entries.set(index, entry);
    try {
      await link.open(addresses.client, consensusKey, timeoutMs * 2 ** failureCount);
      await link.logIn(timeoutMs * 2 ** failureCount);
      entry.isLoggedIn = true;
      entry.deadlineMs = performance.now() + keepaliveIntervalMs;
    } catch (error) {
      link.close(toError(error));
    }
    const cause = await link.closed;
    entry.failureCount = entry.isLoggedIn ? 0 : Math.min(failureCount + 1, maxTimeoutExponent);
    entry.deadlineMs = performance.now() + drawBackoffMs(entry.failureCount);
    this.listener.onClose(cause, index);
  }
}
