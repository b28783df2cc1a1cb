# Statements: finding and proving 10,000 trades among 50M outputs

The goal is under 2 s from a local observer, with every entry proven and without sending the observer a tag. All figures
are from `statement_bench` on a shared 32-core Zen 5 virtual machine whose load average was 25 to 60: 500,000 blocks of
100 outputs, each trade in a block of its own, an observer with 4 threads, loopback HTTP.

## Finding

A scan as in ERC-5564 pays a key exchange and a hash per output of the chain. That measured 51.5 µs, so 43 minutes for
50M. Here the client derives its own tags, one hash each, and asks for the buckets that hold them.

## Proving

| Option | Cost for 10,000 trades |
|---|---|
| A certificate per block | 8 signatures at 58 µs each with 21 validators: 4.6 s by arithmetic, before any decoy |
| **One certificate, and a path in the accumulator of result roots per block** | 19 hashes a block |
| Rebuild a block's output tree for each hit | Grows with the block; a cascade's has thousands of outputs |
| Store each output's path | 220 to 420 more bytes for each 160-byte output |
| **Store one path per 16 outputs, and recompute the rest** | 7 bytes per output as measured, one read and 31 hashes |

The client verifies the decoys too. If it checked only its own outputs, an observer could corrupt one output at a time and
watch which corruption stops the client.

## Results

Three runs each, in ms. The bucket size is the most decoys per lookup, on average.

| Outputs | Bucket size | Version | Runs |
|---|---|---|---|
| 5M | 4 | first | 1,011, 1,018, 1,004 |
| 50M | 4 | first | 3,497, 3,151, 2,907 |
| 50M | 4 | open files cached, right after the fill | 4,105, 2,813, 3,445 |
| 50M | 4 | the same code, a second fill | 1,649, 1,543, 1,571 |
| 50M | 4 | the same, reopened, twice | 1,528, 1,496, 1,469; 1,387, 1,233, 1,225 |
| 50M | 4 | the same, 8 threads | 1,458, 1,441, 1,512 |
| 50M | 1 | reopened | 587, 552, 549 |
| 50M | 16 | reopened | 3,670, 3,608, 3,395 |
| 50M | 4 | page cache dropped | 7,331, 11,543, 7,669 |
| 50M | 4 | page cache dropped, 16 threads | 4,695, 5,013, 4,908 |

I blamed the first miss on opening a file under a lock for every read, and cached open files. The next measurement was no
better, and the one after it, of the same code, was twice as fast. The machine's other load differed more than the code
did, so I cannot say what the cache gained; at 5M it was about a tenth. A profile shows no single hot spot. At 5M the
observer spends about 30% seeking in RocksDB, 27% on outputs and their paths and 20% on the accumulator. At 50M it uses
about 2.6 s of CPU and the client 0.5 s. More threads gain nothing with a warm cache, because the client and the observer
take turns. Overlapping their work is the next step.

I chose the default of 4 from an estimate, before measuring. 16 misses the goal, and 8 was not run.
It is weak privacy, which the privacy page says.

## Omission

A bucket over a whole epoch has no proof of completeness, because outputs are committed per block. A chain-wide tree
sorted by tag would give one, but validators would have to update it for every output, and it could not stay out of their
snapshots. So there are three cheaper checks and one expensive one. Note indexes are consecutive within an epoch. Each
note carries the balance, which links epochs. And `--prove-complete` walks the blocks with a range proof each.

The third cheap check came from reading a real statement: with no fees, a fill that opens a position has amount zero, so
dropping it at the end of an epoch left the balance intact. Fills are now also checked against the running position.

## Keeping up

`observer_bench` follows blocks of 20,000 orders over loopback, in thousands of orders a second. The two versions ran one
after the other at a load average near 37.

| Outputs per block | Fetch, store and index in sequence | Overlapped |
|---|---|---|
| 400 (normal flow) | 445, 488, 477 | 837, 763, 668 |
| 6,000 (a cascade) | 304, 210, 290 | 565, 522, 413 |

In sequence, indexing a cascade's outputs pushed a block past 50 ms. The next block's bodies are now fetched and checked
while one thread stores the current block and another indexes it.
