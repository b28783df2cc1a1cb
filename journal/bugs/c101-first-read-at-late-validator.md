# C101: a new TypeScript client read from before a saved order

**Found by** an independent tester (a model).

**How it showed.** A validator with 40% of stake heard its peers 900 ms late. A client that connected to it read an account without an order that had been saved before.

**Cause.** More than a third of stake that said `stalled` counted as a halt, although others had higher results.

**Fix.** Before a read accepts a halt, the client asks every validator for its newest result, and leaves its own if that is behind. The C++ SDK already asked them all.

**Test.** "C101" in `sdk-state.test.js`.

**Cost.** A new client's first read in a halt opens a connection to each validator, and waits up to 0.7 s more for silent ones.
