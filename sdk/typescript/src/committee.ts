// One epoch's validator set: its stake thresholds and its leader schedule.
import type { EpochPublicKeys, ValidatorInfo } from "./schema/chain.js";

const cycleRoundsPerValidator = 64;

function sumStake(validators: Iterable<ValidatorInfo>): bigint {
  let stake = 0n;
  for (const validator of validators) stake += validator.stake;
  return stake;
}

export class Committee {
  private readonly totalStake: bigint;
  private leaderCycle: ValidatorInfo[] | undefined;

  /** `validators` are in ascending order of index. */
  constructor(
    readonly epoch: number,
    readonly validators: readonly ValidatorInfo[],
    readonly keys: EpochPublicKeys | undefined,
  ) {
    this.totalStake = sumStake(validators);
  }

  findValidator(index: number): ValidatorInfo | undefined {
    return this.validators.find((validator) => validator.index === index);
  }

  /** True if the members among `indexes` hold more than `thirdCount` thirds of the stake. */
  exceedsThirds(indexes: ReadonlySet<number>, thirdCount: 1 | 2): boolean {
    const stake = sumStake(this.validators.filter((validator) => indexes.has(validator.index)));
    return 3n * stake > BigInt(thirdCount) * this.totalStake;
  }

  getLeader(round: bigint): ValidatorInfo {
    this.leaderCycle ??= this.computeLeaderCycle();
    return this.leaderCycle[Number(round % BigInt(this.leaderCycle.length))] as ValidatorInfo;
  }

  private computeLeaderCycle(): ValidatorInfo[] {
    const entries = this.validators.map((validator) => ({ validator, credit: 0n }));
    return Array.from({ length: cycleRoundsPerValidator * entries.length }, () => {
      for (const entry of entries) entry.credit += entry.validator.stake;
      const leader = entries.reduce((best, entry) => (entry.credit > best.credit ? entry : best));
      leader.credit -= this.totalStake;
      return leader.validator;
    });
  }
}
