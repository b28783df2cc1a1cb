# C100: an enum value out of range corrupted the C++ client

**Found by** an independent tester (a model).

**How it showed.** One order with the side 2 kept 100 valid ones of its bundle from ending.

**Cause.** The encoder does not check enums. The bundle was then malformed, which the client counts as one order, and it indexed the rest out of bounds.

**Fix.** Every submission decodes its operation's encoding first, and fails alone with `invalid_operation`. The TypeScript codec already refused such values.

**Test.** `SubmissionTest.AnInvalidEnumFailsAloneAndAtOnce`.

**Cost.** One more encoding and decoding for each action.
