# K25: The API secret could stay in the data directory

**Found by.** A model, reading the code and the documents' limits.

**Symptom.** With a read-only key directory, a copy of the data directory could trade.

**Cause.** The failure to move it was a warning.

**Fix.** It is an error that says how to link the file by hand.

**Test.** `ConfigTest.RefusesToKeepTheSecretInTheDataDirectory`, which fails with the fix taken out.

**Cost.** Such an installation needs that step once.
