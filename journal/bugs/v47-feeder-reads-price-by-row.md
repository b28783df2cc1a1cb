# V47: a market got the next symbol's price

**Found by** an independent tester (a model), on real programs.

**How it showed.** A source dropped the first row of its array, as in a delisting, and the mark fell by 25% to the next row's price.

**Cause.** A price was named by a JSON Pointer alone, so a row of an array could be selected only by its index. The docs' example did so.

**Fix.** `symbol` selects a row, by `symbol_pointer` in an array or by key in an object. No row, or two, is an error. A pointer with an array index is refused unless it lies within a row that a symbol selected, as Kraken's `/c/0` does.

**Tests.** The two tests "V47" of `tests/oracle_feeder.test.js` fail with release 0.5.0. They drop, reorder and repeat rows. The tester's case can no longer set itself up: the feeder refuses its pointer `/1/price` and names `symbol_pointer`. Its description accepts that outcome, but the script waits for a price.
