# Ports of concurrent devnets

**Problem.** A system test failed once with "Address already in use". A devnet probed a random range and closed it again, so another could choose the
same ports before its nodes listened, or while a test had a node stopped. Two ranges of 21 among 22,000 ports overlap about once in 500 times.

None of the options was measured.

| Option | Verdict |
|---|---|
| Retry with other ports | The genesis fixes them, and a restart in the middle of a test cannot retry |
| Keep the sockets bound | It needs a process that outlives `devnet create` |
| **A symbolic link per port to the devnet's directory, made under a lock** | Chosen. Deleting the directory releases the ports, so a crash leaves nothing to clean up |

Other users' devnets are still avoided only by the probe.
