// Verified promises that fix no priority yet: an earlier leader still takes orders, or the bundle may wait in its stream.
import type { LeaderAnswer } from "./order.js";
import type { OpenRound } from "./schema/messages.js";

export class HeldPromises {
  private readonly openRounds = new Map<number, OpenRound>();
  // By bundle id, then by the validator that sent the promise.
  private readonly answers = new Map<string, Map<number, LeaderAnswer>>();

  constructor(private readonly isGapFree: (id: string, answer: LeaderAnswer) => boolean) {}

  /** A validator's word counts only for the promises that it has sent, so a faulty one releases no other. */
  mustHold(id: string, sender: number, answer: LeaderAnswer): boolean {
    const { epoch, round } = answer.evidence.promise;
    const open = this.openRounds.get(sender);
    if (open === undefined || (epoch === open.epoch ? round > open.round : epoch > open.epoch)) return true;
    return !this.isGapFree(id, answer);
  }

  setOpenRound(sender: number, round: OpenRound): void {
    this.openRounds.set(sender, round);
  }

  /** Keeps the first promise of each sender for a bundle. */
  addPromise(id: string, sender: number, answer: LeaderAnswer): void {
    const answers = this.answers.get(id) ?? new Map<number, LeaderAnswer>();
    if (!answers.has(sender)) this.answers.set(id, answers.set(sender, answer));
  }

  /** Returns one promise for each bundle id that need not be held any more, and removes those bundles. */
  releasePromises(): Map<string, LeaderAnswer> {
    const released = new Map<string, LeaderAnswer>();
    for (const [id, answers] of this.answers) {
      const answer = [...answers].find((entry) => !this.mustHold(id, ...entry))?.[1];
      if (answer === undefined) continue;
      released.set(id, answer);
      this.answers.delete(id);
    }
    return released;
  }

  /** Returns the first of the bundle's promises. */
  findPromise(id: string): LeaderAnswer | undefined {
    return this.answers.get(id)?.values().next().value;
  }

  removeBundle(id: string): void {
    this.answers.delete(id);
  }
}
