# W31: A damaged record locked the trader out, and a failed write had no explanation

**Found by.** An independent tester (a model), in Chromium on a devnet.

**Symptom.** With a record of another shape in IndexedDB, every load ended at *Cannot start: this.record.actions is not iterable*. The only remedy, clearing the site's data, also removes a saved phrase.
With the storage cleared under an open page, each order was *Not executed*, and nothing said why.

**Cause.** The stored value was cast and not checked. The failure of a write was shown only while the page was reconnecting.

**Fix.** A value without the record's shape is replaced by an empty record, with a notice. Another notice stays while writes fail.

**W33.** A record of the right shape whose height was above the chain's left the page at *Connecting*. The page cannot tell it from validators that are behind, and discarding
the record unasked would lose unresolved orders. Only an edited record has shown it. A notice now names both heights, and its button continues from the chain's, with the unresolved actions as unknown.

**Test.** `tests/web/ticket.test.js`, W31 and W33, which failed before their fixes, and "an order that the browser cannot store is never sent".
