# C46: one validator could make every drop start a search for refusals

**Found by** a model that read the code.

**How it showed.** In a test, a drop statement of height 0 from one validator made the client download updates from three.

**Cause.** Any such statement marks the account as possibly unregistered, which starts [F1](f1-refusal-search-floods-links.md)'s search. No answer was wrong.

**Fix.** Both SDKs ignore that mark above a verified update that shows the account registered. A client without any update still searches, because it cannot tell which statement is false.

**Tests.** `RefusalSearchTest.OneValidatorsDenialOfAVerifiedRegistrationStartsNoSearch` and "C46" in `sdk-overload.test.js` fail without the fix.

**Cost.** None.
