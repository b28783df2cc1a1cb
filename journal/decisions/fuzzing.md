# Fuzzing behind the decoders

## Problem

Every message passes one generic codec, so byte-level fuzzing of decoders tests the same 150 lines again and again. The
code that a faulty validator can break lies behind digests and signatures: a mutated batch fails its digest, and a
mutated vote fails its signature, before any state machine sees them. Stored files are shielded by checksums in the same
way.

## Options

- **A target per state machine**, fed decoded messages. Not built: each needs its own model of the node around it, and
  would miss what happens between two machines.
- **Mutate inside the simulator** (chosen). One of four whole validators and one trader have their frames decoded,
  mutated by field, given fresh digests and signatures, and sent. The mutator walks `TUVALO_FIELDS`, so it knows no
  message by name, apart from those that it signs again. The cost is speed: about 1.6 s an input with the sanitizers,
  and 0.2 s without. Coverage feedback is worth little at that rate, but four seed inputs already reached 31,991 edges,
  against 1,709 for 20,000 inputs to the decoder of the same messages.
- For storage, the fuzz program links a constant in place of XXH3, so the production code needs no switch.

`make fuzz` and `make test-sanitize` share one build, because compiling dominates their time. The unit tests therefore
carry libFuzzer's coverage instrumentation too.

## Findings

All on a shared 32-core machine.

- With checksums disabled, an index entry of the result store made `get_record` allocate 1.8 GB, within 5,000 inputs.
  Extents are now checked against the file's size. Reading that code also showed that a stored `heights_per_file` of zero
  would divide by zero. Neither can follow from random damage, which the checksums catch.
- The guess was that the cluster target would find assertions at once. It found none in about 4,600 inputs without
  sanitizers.
- ThreadSanitizer reported no race in this project's code over 51 system tests. It reported two inside RocksDB, which is
  not instrumented: a function-local static, and the lock-free memtable.
- The slower build did expose a race on files. An interrupted `tuvalo bench` once left its directory behind. The one
  writer that still runs during the deletion is the thread that saves oracle prices, and its write recreates missing
  directories. Both now take the devnet's lock. The failure did not recur in three runs before the change, so the cause
  comes from reading, not from a reproduction.

## Floods

One connection per validator sent status requests or pipelined 1,024-height HTTP reads as fast as it could, while a
trader sent 30 orders one at a time. Four validators, `none` proof, loopback, load average about 100, one run each.

| Flood | Pre-confirmation p50, before and during | Maximum during | Growth of peak memory |
|---|---|---|---|
| Trader port, never reads | 0.74 ms, 1.02 ms | 34.6 ms | 67 MiB, then the connection is closed |
| Trader port, reads | 0.86 ms, 0.85 ms | 3.4 ms | 9 MiB |
| HTTP, never reads | 0.84 ms, 0.90 ms | 7.9 ms | 4 MiB |
| HTTP, reads | 0.99 ms, 0.85 ms | 6.8 ms | 6 MiB |

The first version of the test waited forever for the close: a connection that has paused reading is told of a close only
when it resumes.
