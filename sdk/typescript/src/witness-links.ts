// The logged-in links over which a client asks other validators for what it does not take on its own validator's word.
import { drawInteger } from "#platform";

import { toError } from "./errors.js";
import type { ValidatorInfo } from "./schema/chain.js";
import { checkLogin, ValidatorLink } from "./validator-link.js";
import type { LinkContext } from "./validator-link.js";

const reopenDelayMs = 250;

export interface Witness {
  readonly link: ValidatorLink;
  /** Resolves once the link is logged in or closed. */
  readonly settled: Promise<void>;
  readonly openTimeMs: number;
  isLoggedIn: boolean;
}

export class WitnessLinks {
  // Each is kept until the validator closes an idle one or ends its login.
  private readonly witnesses = new Map<number, Witness>();
  private readonly rotation = drawInteger(2 ** 32);
  private isClosed = false;

  constructor(private readonly context: LinkContext) {}

  get isReceiving(): boolean {
    return [...this.witnesses.values()].some(({ link }) => link.isReceiving);
  }

  /** The latest validator set: those of `preferred`, and then the rest from an index that each client draws. */
  rankValidators(preferred: ReadonlySet<number | undefined>): ValidatorInfo[] {
    const { validators } = this.context.verifier.getCommittee();
    const start = this.rotation % validators.length;
    const rotated = [...validators.slice(start), ...validators.slice(0, start)];
    return rotated.sort((left, right) => Number(preferred.has(right.index)) - Number(preferred.has(left.index)));
  }

  /** Opens a link unless one is open, or has just failed to log in. */
  getWitness({ index, addresses, consensusKey }: ValidatorInfo, timeoutMs: number): Witness {
    const openTimeMs = performance.now();
    const known = this.witnesses.get(index);
    if (known !== undefined) {
      if (!known.link.isClosed || (!known.isLoggedIn && openTimeMs - known.openTimeMs < reopenDelayMs)) return known;
    }
    const link = new ValidatorLink(this.context, checkLogin);
    const logIn = async () => {
      if (this.isClosed) {
        link.close();
        return;
      }
      await link.open(addresses.client, consensusKey, timeoutMs);
      await link.logIn(timeoutMs);
      witness.isLoggedIn = true;
    };
    const settled = logIn().catch((error: unknown) => link.close(toError(error)));
    const witness: Witness = { link, settled, openTimeMs, isLoggedIn: false };
    this.witnesses.set(index, witness);
    return witness;
  }

  close(): void {
    this.isClosed = true;
    for (const { link } of this.witnesses.values()) link.close();
  }
}
