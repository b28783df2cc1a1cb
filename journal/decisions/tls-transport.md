# The TLS transport

## Problem

At 400,000 orders/s a validator receives about 180 MB/s in 5,000 to 10,000 packets/s, and may hold 40,000 traders'
connections. Asio's `ssl::stream` moves at most one 17 KB buffer per system call and keeps those buffers per connection.

## Options

1. `asio::ssl::stream`.
2. Asio for readiness only, with OpenSSL driven through a custom BIO over buffers that the whole loop shares. One `recv` or
   `send` moves up to 256 KiB, and a connection keeps only a partial frame or unsent ciphertext.

Loopback on a shared 32-core EPYC virtual machine under other load, TLS 1.3 with AES-128-GCM, one thread per end, a 4-byte
acknowledgement per burst. Processor time is that of both ends. Three alternating runs; option 2 is `net_bench`, and
includes framing, which option 1's test program did not do.

| | `ssl::stream` | Shared buffers |
|---|---|---|
| Heap per idle connection end | 89.7 KB | 16.0 KB |
| Processor time, 32 KiB burst | 134, 128, 87 µs | 118, 119, 85 µs |
| Processor time, 2 MiB burst | 4,119, 4,072, 2,690 µs | 2,711, 2,939, 2,298 µs |

Option 2 was chosen. Its clear gain is memory: 640 MB for 40,000 connections instead of 3.6 GB. The guess that system
calls would dominate option 1 held only for large bursts (15-34% less processor time). At 32 KiB, waking the two threads
is most of the cost: a 448-byte round trip alone takes 67-76 µs here.

Roofline: `openssl speed` gave 3.05 GB/s for AES-128-GCM on this host, so encrypting and decrypting 2 MiB takes 1,375 µs,
about half of the measured time. The rest is copies, in the kernel and in OpenSSL. At about 0.65 ns per byte and end,
180 MB/s costs 0.12 cores, so nothing more was tried.

## Choices made by reasoning, not measured alone

- **Flushing.** Frames leave once the loop's ready tasks have run, so a busy loop sends fewer packets. A long queue of
  tasks could then hold a vote, so a flush that is 200 µs old runs at the end of the current task.
- **Handshakes on a pool.** A handshake costs 1.2-1.4 ms of processor time for both ends. When a validator dies, thousands
  of traders reconnect at once, which on the loop would stall established connections for seconds.
- **Bounded turns.** A connection delivers at most 256 frames before others get a turn.
- **A close frame.** TLS 1.3 gives no way to say why a frame or a key was refused, so the framing carries the cause.
