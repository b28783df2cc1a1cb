# X94: a wrong mark set the hour's funding although it was paused

**Found by** an independent tester (a model), on a devnet of release 0.6.0.

**How it showed.** After 15 s at ten times the price, a short of 100,000 USD owed 430 USD instead of receiving 0.01.

**Cause.** A pause kept the hour's premium, and the hour's end multiplied it by the kept mark.

**Fix.** A pause drops the unfinished hour, as a settlement does.

**Test.** `Pause.WrongMarkSetsNoFunding`. Two tests had let an hour end during a pause. They now let it end first, and expect the same. The tester's script waits for the wrong rate to be published. There is none now, so its set-up fails.

**Cost.** A pause at a right mark forgives up to an hour of funding. A wrong mark that is not paused before the hour ends still sets that hour.
