# K17: blocks once never resumed after a join

**Found by** the simulator. Seed 7035297 showed it once.

**Cause.** Not reproduced. The seed passes on `9d67f9c`, which lists it, and on `f718197`, `3eaccdb` and the parent of that.
It must have failed on another build.

**Fix.** None of its own. D11, D18 and D20 remove halts and stalls of a validator that is behind, but nothing ties this seed
to them.

**Tests and runs.** Of 800 seeds from 9600000 on, none halted. One failed a check of kept promises, before K1 was fixed. So
few seeds cannot rule out a rate of 5 in 100,000.

**Cost.** None.
