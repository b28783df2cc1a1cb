# T16: the slashing test raced with the end of the epoch

**Found by** running the process tests with random pauses of each node. The second submission of a broken promise was refused with "the absence is not signed by
more than a third of the stake", and the test expects "already slashed".

**Cause.** Assembled evidence has the fewest signatures that suffice, those of validators 0 and 1 of five. The test's offender was any leader but 0, so in one run of four it was a signer.
A slash ends the epoch, after which the offender's signature no longer counts. Whether the second submission came before that was a race. Both refusals are right.

**Fix.** The offender is validator 4, which signs only if three others do not answer. The assertions are unchanged.
