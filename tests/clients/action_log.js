// What one trader sent and was told. A driver adds these fields to each action of the workload:
//
// - `orderId`: the order's client order id on the chain.
// - `stream`: actions with the same one were sent in order, on one connection or by one SDK trader.
// - `sendTick`, `answerTick`: the order of the sends and of the first answers that accepted an action.
// - `minHeight`, `maxHeight`: the lowest and the highest block in which it can have taken effect.
// - `isPreconfirmed`, and `answer`: `executed`, `no_effect`, `duplicate` (its id was accepted before) or `unknown`.
export class ActionLog {
  actions = [];
  #tick = 0;

  /** `getHeight` returns a height that is known to be final. */
  constructor(getHeight) {
    this.getHeight = getHeight;
  }

  addAction(action, fields) {
    const minHeight = this.getHeight() + 1;
    const entry = { ...action, ...fields, sendTick: ++this.#tick, minHeight, maxHeight: Infinity };
    this.actions.push(entry);
    return entry;
  }

  markAccepted(entry) {
    entry.answerTick ??= ++this.#tick;
  }
}

/** Whether the chain must not execute `earlier` after `later`. */
export function isSentBefore(earlier, later) {
  const isSameStream = earlier.stream !== undefined && earlier.stream === later.stream;
  return (isSameStream ? earlier.sendTick : earlier.answerTick) < later.sendTick;
}
