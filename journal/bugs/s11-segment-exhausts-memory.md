# S11: a small segment exhausted a validator's memory

**Found by** an independent tester (a model), on real processes of release 0.6.0.

**How it showed.** An archive served 523 KB whose index inflated to 256 MiB of ten-byte proposals. Each decoded to over a hundred bytes before anything was verified, and three validators passed 2 GiB.

**Fix.** The file and its inflated index may have 192 MiB together, and the decoded index 64 MiB more than its bytes. By arithmetic, decoding then takes under 700 MiB. The index of a valid segment has about 5 MB with 21
validators, and 70 MB with 256. The codec's general limit alone would have allowed 1.2 GiB here.

**Rejected.** A limit on the ratio of compression could refuse stored segments: those of a small chain with constant prices compress well.

**Test.** `SegmentTest.RefusesASmallFileThatWouldDecodeToMuchMemory`.
