# Safety file: telling a torn write from damage

The safety record is synced before each signature, so a write must be one `fdatasync` with no change of metadata. The
usual answer is two slots with a checksum each: read both, take the newer valid one.

That answer is wrong here. If one slot is invalid, either its write was interrupted, and the other slot is current, or it
was the newest and was damaged later, and the other slot is an older record. A validator that takes an older record for
current can vote twice. One checksum per slot cannot tell the cases apart.

| Option | Problem |
|---|---|
| Treat any invalid slot as damage | Every power cut during a write loses the record. After a cut of the whole cluster, several validators could lack theirs at once |
| Write both slots, one sync each | Twice the latency |
| Write both slots, one sync | One power cut can tear both |
| Temporary file and rename | Two syncs, both with metadata |
| **A checksum in each 512-byte sector** | 7% more bytes |

Disks write a sector atomically. So an interrupted write leaves only valid sectors, some of them from an older write,
while damage leaves an invalid one. Each sector names its write by sequence number and record checksum. The sequence
alone is not enough: a torn write and its torn retry after the restart have the same number, and their sectors could
combine into a record that nobody wrote.

`storage_bench` on a shared virtual machine: 246 µs for a 6 KB record, which is the disk's floor, and 361 µs for 64 KB.

The first version had fixed slots for 128 KiB. Then the record turned out to hold a finality proof, which can be larger
with many validators. Fixed slots of that size would make every simulated validator create a megabyte file, so slots now
start at 16 KiB, and a record that outgrows its slot replaces the file atomically. Reviewing that change showed another
gap: a process killed between the rename and the directory sync, followed later by a power cut, would bring the old file
back. Opening now syncs the directory too.

## Details as of release 0.6.0

Two slots of 512-byte sectors, written in turn, with one `fdatasync` per write and no change of size. Each sector is a
frame that names its write. Valid sectors of different writes mean that the last write was interrupted, and the other
slot is current. An invalid sector means damage, and no record is returned. This relies on a disk that writes a sector
atomically; on one that does not, a power loss reads as damage, which is safe. A record is at most 1 MiB.
