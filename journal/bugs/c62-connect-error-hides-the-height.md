# C62: a failed connect hid the only validator's answer

**Found by** an independent tester (a model).

**How it showed.** In a halt, the one running validator had restarted, and refused logins with its height and age. Each of eight terminal commands printed only
another validator's "Connection refused", which suggests a network fault.

**Cause.** `Trader::connect` reported the last error of its rotation.

**Fix.** It also reports the last `catching_up` refusal.

**Test.** "C62" in `tests/terminal-one-validator.test.js`.
