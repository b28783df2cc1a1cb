# W2: The error of a repeated request was shown as a refusal

**Found by.** An independent tester (a model).

**Symptom.** A filled order showed -4116 or -1021, and the next click filled again.

**Cause.** The browser repeats a request whose connection closes.

**Fix.** After an error that a repeat can get, the ticket queries the order, and says unknown if it cannot.

**Test.** `tests/web/ticket.test.js`, in Chromium, "the error of a request that the browser repeated", which repeats the
request by interception. It fails on release 0.4.0 and passes with the fix.

**Cost.** One query.
