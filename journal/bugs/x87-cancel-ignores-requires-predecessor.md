# X87: a cancel ignored `requires_predecessor`

**Found by** an independent tester (a model), with the TypeScript SDK of release 0.6.0.

**How it showed.** A trader placed a new stop, and cancelled the old one on the condition that the new one took effect. The new stop was refused, the old one was cancelled, and the position had none.

**Cause.** A named cancel executes at the start of its block, so that it beats every taker. Its predecessor has no outcome then. The SDKs accepted the option all the same.

**Fix.** Both SDKs refuse the option for a named cancel, at once and with the cause. The trader cancels once the new order is saved. `CancelAll` keeps the option.

**Rejected.** In version 5, a conditional cancel could be an ordered action. Execution, the leader's promises, both SDKs' proofs of drops and the audit would each need a third kind of action, which an SDK could not offer
in version 4. That is a feature, and the error already prevents the loss. A program that signs its own bundles can still set the flag, to no effect.

**Tests.** `SubmissionTest.ACancelThatRequiresItsPredecessorIsRefused`, and "X87" of `sdk-streams.test.js`. The simulator's traders make the same random draws, and leave the flag off their cancels.
