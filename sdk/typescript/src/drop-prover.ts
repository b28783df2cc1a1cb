// Asks the validators for signed statements of an account's latest update, which is how a drop is proven.
import { equalBytes } from "@noble/curves/utils.js";

import { TimeoutError, toError, VerificationError } from "./errors.js";
import type { ValidatorInfo } from "./schema/chain.js";
import type { LinkContext } from "./validator-link.js";
import type { WitnessLinks } from "./witness-links.js";

const maxTimeoutFactor = 16;

export class DropProver {
  // A timeout closes its link, so with a fixed one, overloaded validators would get new handshakes without end.
  private timeoutFactor = 1;

  constructor(
    private readonly context: LinkContext,
    private readonly witnesses: WitnessLinks,
    private readonly onForgery: (cause: Error, validator: number) => void,
  ) {}

  /**
   * Returns the height of the account's latest update up to `height`, as soon as more than a third of stake has signed
   * the same one, or nothing if too few `validators` answer. Every height from 1 to `deliveredHeight` counts as the same. 0 means that the account is not registered.
   */
  proveLatestUpdate(
    height: bigint,
    deliveredHeight: bigint,
    timeoutMs: number,
    validators = this.context.verifier.getCommittee().validators,
  ): Promise<{ updateHeight: bigint; signers: ReadonlySet<number> } | undefined> {
    const committee = this.context.verifier.getCommittee();
    const signersByHeight = new Map<bigint, Set<number>>();
    const timedOutValidators = new Set<number>();
    const { timeoutFactor } = this;
    const startMs = performance.now();
    let isProven = false;
    return new Promise((resolve) => {
      const requests = validators.map(async (validator) => {
        const stated = await this.requestStatement(validator, committee.epoch, height, timeoutFactor * timeoutMs);
        if (stated instanceof TimeoutError) timedOutValidators.add(validator.index);
        if (typeof stated !== "bigint") return;
        const updateHeight = stated === 0n || stated > deliveredHeight ? stated : deliveredHeight;
        const signers = (signersByHeight.get(updateHeight) ?? new Set<number>()).add(validator.index);
        signersByHeight.set(updateHeight, signers);
        if (isProven || !committee.exceedsThirds(signers, 1)) return;
        isProven = true;
        if (performance.now() - startMs < timeoutMs) this.timeoutFactor = 1;
        resolve({ updateHeight, signers });
      });
      void Promise.all(requests).then(() => {
        if (!isProven && committee.exceedsThirds(timedOutValidators, 1))
          this.timeoutFactor = Math.min(2 * timeoutFactor, maxTimeoutFactor);
        resolve(undefined);
      });
    });
  }

  private async requestStatement(validator: ValidatorInfo, epoch: number, height: bigint, timeoutMs: number) {
    const { verifier, signer } = this.context;
    const { link, settled } = this.witnesses.getWitness(validator, timeoutMs);
    try {
      await settled;
      const requestId = link.allocateRequestId();
      const request = { kind: "dropRequest", requestId, epoch, height, accounts: [signer.accountId] } as const;
      const { statement, signature } = await link.requestReply(request, "dropReply", timeoutMs);
      const [account] = statement.accounts;
      if (account === undefined) return undefined;
      if (statement.epoch !== epoch || statement.height !== height || !equalBytes(account, signer.accountId)) {
        throw new VerificationError(`the drop statement does not match the request for height ${height}`);
      }
      verifier.verifyDropStatement(validator, statement, signature);
      return statement.updateHeights[0];
    } catch (error) {
      link.close(toError(error));
      if (error instanceof VerificationError) this.onForgery(error, validator.index);
      return toError(error);
    }
  }
}
