# Limits of the HTTP server, and name lookups

**Problem.** One request with an endless header, chunk line or trailer took a validator from 37 MB to 4.2 GB in 10 s. 1,030 idle
connections made `/v1/health` unreachable, and 1,000 unread replies held 2.5 GB.

**Parsing.** Beast's header limit covers only the bytes that it has not consumed, and it has none for chunk lines and trailers. A
bounded read buffer stops those two but not endless short fields, so the parser also counts fields. The client uses the same parser.

**Connections.** Refusing at the limit gives the port to whoever came first. A shorter idle timeout only sets the rate that a flood needs,
and a cap per address breaks a proxy. The server now evicts the longest-waiting connection of the address with most connections, and treats
unread reply bytes alike. `TCP_NOTSENT_LOWAT` keeps those bytes out of the kernel's TCP memory, which the peer connections share. Metrics
are collected at most every 10 ms, because a collection runs on the core thread.

One validator of four on a busy shared machine, without trading load, one run. The memory metric is rounded to 32 MiB.

| Input | Resident memory | Health and metrics, public port | Operator's port |
|---|---|---|---|
| None | 67 MB | 8 ms | 7 ms |
| 30 MB of header, chunk line or trailer (status 431) | 67 MB | 3-9 ms | 2-4 ms |
| 1,030 idle connections | 67 MB | 86 ms | 3 ms |
| 10,300 idle connections | 67 MB | 28 ms | 2 ms |
| 1,000 unread replies of 1 MB | 235 MB | 3 ms | 3 ms |
| 10,000 unread replies of 1 MB | 235 MB | 6 ms | 6 ms |

**Name lookups.** They shared one thread, and a peer is redialled every 250 ms, so a name that took 10 s to fail queued 40 s of work
a second. A larger pool would only delay that. Requests for one address now share a lookup, and each lookup has a thread that nothing
waits for. With one peer's DNS silent, a restarted validator voted after 0.4 s.
