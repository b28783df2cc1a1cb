# T6: the restart model had no lying validator

**Found by** an independent reviewer (a model).

**Cause.** It went with the announcements, and the model then assumed that a validator can tell a fresh block from an old one.

**Fix.** The model tracks whose record covers the highest certificate. A validator without a record takes an old block for a fresh one if enough answers come
from the others. With `BYZANTINE`, validator 0 signs everything and always gives such an answer.

**Result.** `spec.restarts_are_safe_with_a_liar` finds no violation in 77,108 states. Two planted mutations, `ANSWERS_WITHOUT_RECORD_COUNT` and
`A_THIRD_OF_ANSWERS_SUFFICES`, each make a validator sign after it has forgotten a signature. I expected the second to need the liar, but it fails without one too.
As before, progress is not checked with a liar.

**Cost.** None in the product.
