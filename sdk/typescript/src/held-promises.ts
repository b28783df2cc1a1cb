// Verified promises that fix no priority yet, because an earlier leader still takes orders, which would execute first.
import type { LeaderAnswer } from "./order.js";
import type { OpenRound } from "./schema/messages.js";

export class HeldPromises {
  private readonly openRounds = new Map<number, OpenRound>();
  // By bundle id, then by the validator that sent the promise.
  private readonly answers = new Map<string, Map<number, LeaderAnswer>>();

  /** A validator's word counts only for the promises that it has sent, so a faulty one releases no other. */
  mustHold(sender: number, { evidence }: LeaderAnswer): boolean {
    const { epoch, round } = evidence.promise;
    const open = this.openRounds.get(sender);
    return open === undefined || (epoch === open.epoch ? round > open.round : epoch > open.epoch);
  }

  /** Keeps the first promise of each sender for a bundle. */
  addPromise(id: string, sender: number, answer: LeaderAnswer): void {
    const answers = this.answers.get(id) ?? new Map<number, LeaderAnswer>();
    if (!answers.has(sender)) this.answers.set(id, answers.set(sender, answer));
  }

  /** Returns one promise for each bundle id that it releases, and removes those bundles. */
  releasePromises(sender: number, round: OpenRound): Map<string, LeaderAnswer> {
    this.openRounds.set(sender, round);
    const released = new Map<string, LeaderAnswer>();
    for (const [id, answers] of this.answers) {
      const answer = [...answers].find((entry) => !this.mustHold(...entry))?.[1];
      if (answer === undefined) continue;
      released.set(id, answer);
      this.answers.delete(id);
    }
    return released;
  }

  /** Removes the bundle, and returns the first of its promises. */
  takePromise(id: string): LeaderAnswer | undefined {
    const answer = this.answers.get(id)?.values().next().value;
    this.answers.delete(id);
    return answer;
  }
}
