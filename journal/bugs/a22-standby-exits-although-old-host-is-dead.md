# A22: a standby exits although the old host is dead

**Found by** an independent tester (a model), on real processes. Peers refused a standby for longer than the documented 1.5 s, so it exited.

**Cause.** The silence timeout includes two round trips, taken from the duration of the last dial. A dial that waited seconds for a firewall to open counted, and no later one corrected it.

**Fix.** A dial of over 250 ms does not count. It starts one more, whose duration does.

**Rejected.** Counting only the dials whose connection is used: the accepting end of a long path would then have no allowance.

**Test.** `PeerMeshTest.ADialThatWaitedForAPartitionDoesNotLengthenTheSilenceTimeout`.

**Cost.** One more handshake after a slow dial.
