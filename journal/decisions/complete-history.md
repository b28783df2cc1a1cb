# Health includes history

## Problem

Replacing four disks in turn, each after the last validator was healthy, erased the first thousands of blocks everywhere. Health
meant "live and voting", which takes about a second. The backfill fetched 32 heights per 20 ms tick, so at most 1,600 a second, and
only 1,200 of the 8,192 promised blocks of account updates. A reply without updates also counted as progress.

## Options

| Option | Why not |
|---|---|
| Do not vote until the history is complete | The committee would lack a member for as long as a backfill takes, which grows with the chain |
| Unhealthy while any height is missing | A chain that has already lost its first blocks would be unhealthy everywhere, for good |
| Unhealthy until a pass makes no progress | The only holder may be down during that pass, and may be the next disk to be replaced |
| **Unhealthy until complete, or until every other member has denied holding the gap** | Chosen. A lost gap and a dead member together keep a restarted validator unhealthy |

## Changes

- Results and updates are separate requests. Results come first, because they never expire. A peer without the updates says so,
  and the next peer is asked.
- A request takes up to 512 heights or 2 MiB, the next leaves as soon as the reply is stored, and heights are checked in parallel.
- The store is synced before the status says complete.
- A dummy leaf of the update tree was a bare PRF value, so a peer could call any leaf a dummy and keep its update back. Checking the
  PRF needs the epoch secret, which is deleted soon after the epoch. A dummy leaf is now the hash of an id, which is stored where
  a real entry has its account id, so the file format is unchanged.

I designed a window of parallel requests too, and dropped it: by my estimate one request at a time moves 10 MB/s even at a 200 ms
round trip, about three times the growth of the history at 150,000 orders/s. I also began to backfill quorum certificates for
heights with withdrawals, before finding that the proof already falls back on the certificates in later blocks.

## Result

Four validators on one busy machine, proof `none`, 2,100 blocks at 2,000 orders/s: each was healthy 0.8 to 0.9 s after its start on an
empty disk, with every height. The changes were not timed apart. A long or heavily loaded history was not measured.
