// No update links to one of an unregistered account, so a client that missed such a refusal would report a drop. Before
// it does, it asks more than a third of stake for the account's updates in the blocks that could hold the action.
import { maxExpiryBlocks } from "./chain-head.js";
import { toError } from "./errors.js";
import type { ValidatorInfo } from "./schema/chain.js";
import type { ProvenUpdates } from "./schema/messages.js";
import type { LinkContext } from "./validator-link.js";
import type { WitnessLinks } from "./witness-links.js";

const retryDelayMs = 50;
// After this long, the answers of a quorum end a search even if they lack the blocks.
const minFailedSearchMs = 5000;

interface Search {
  readonly expiryHeight: bigint;
  readonly lastHeight: bigint;
  readonly startTimeMs: number;
  nextRequestTimeMs: number;
  readonly finishedValidators: Set<number>;
  /** Also those that lack the blocks. */
  readonly answeringValidators: Set<number>;
}

export class RefusalSearch {
  private search: Search | undefined;
  /** A reply does not name its request, so each validator has one at most. */
  private readonly askedValidators = new Set<number>();

  /** `onUpdates` verifies its argument. */
  constructor(
    private readonly context: LinkContext,
    private readonly witnesses: WitnessLinks,
    private readonly onUpdates: (proven: ProvenUpdates) => void,
  ) {}

  /** Call it until it returns true: every refusal of the actions with `expiryHeight` has then gone to `onUpdates`. */
  pollSearch(expiryHeight: bigint, deliveredHeight: bigint, timeoutMs: number): boolean {
    const nowMs = performance.now();
    if (this.search?.expiryHeight !== expiryHeight) {
      this.search = {
        expiryHeight,
        lastHeight: expiryHeight < deliveredHeight ? expiryHeight : deliveredHeight,
        startTimeMs: nowMs,
        nextRequestTimeMs: nowMs,
        finishedValidators: new Set(),
        answeringValidators: new Set(),
      };
    }
    const { search } = this;
    const committee = this.context.verifier.getCommittee();
    const hasFailed =
      nowMs - search.startTimeMs >= minFailedSearchMs && committee.exceedsThirds(search.answeringValidators, 2);
    if (hasFailed || committee.exceedsThirds(search.finishedValidators, 1)) {
      this.search = undefined;
      return true;
    }
    if (nowMs < search.nextRequestTimeMs) return false;
    search.nextRequestTimeMs = nowMs + retryDelayMs;
    for (const validator of committee.validators) {
      if (!this.askedValidators.has(validator.index) && !search.finishedValidators.has(validator.index))
        void this.askValidator(search, validator, timeoutMs);
    }
    return false;
  }

  private async askValidator(search: Search, validator: ValidatorInfo, timeoutMs: number): Promise<void> {
    const { link, settled } = this.witnesses.getWitness(validator, timeoutMs);
    const { expiryHeight, lastHeight } = search;
    const account = this.context.signer.accountId;
    this.askedValidators.add(validator.index);
    try {
      await settled;
      if (link.height < lastHeight)
        await link.requestReply({ kind: "statusRequest", knownHeight: lastHeight }, "status", timeoutMs);
      if (link.height < lastHeight) return;
      let after = expiryHeight > maxExpiryBlocks ? expiryHeight - BigInt(maxExpiryBlocks + 1) : 0n;
      while (after < lastHeight) {
        const reply = await link.requestReply({ kind: "updatesRequest", account, after }, "updatesReply", timeoutMs);
        search.answeringValidators.add(validator.index);
        for (const proven of reply.blocks) this.onUpdates(proven);
        const pageHeight = reply.blocks.at(-1)?.certificate.header.height ?? lastHeight;
        if (reply.failure !== undefined || pageHeight <= after) return;
        after = pageHeight;
      }
      search.finishedValidators.add(validator.index);
    } catch (error) {
      link.close(toError(error));
    } finally {
      this.askedValidators.delete(validator.index);
    }
  }
}
