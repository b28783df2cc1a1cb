# O8: overlapping dials kept a halt going after its cause had ended

**Found by** two independent testers (models). One saw 21 validators stay stopped for five minutes, with TLS handshakes timing out. The other repeated it with no client: an outage of 12 s stopped blocks
for 60 s more. It needs a shared bottleneck with little headroom. Release 0.4.0 has it too.

**Cause.** A mesh dialled each missing peer every 250 ms, and each attempt lasted 10 s. That is 1,600 open attempts per validator, and 3,360 handshakes a second in the cluster. Their own queue made them time out.

**Fix.** Every 16 unanswered attempts of a mesh add 250 ms between attempts. With 20 missing peers that settles near 120 attempts per mesh. A refused attempt ends at once, so a restarted peer is found as soon as before.

**Test.** `PeerMeshTest.UnansweredDialsSlowDownFurtherOnes`. It fails with the fix taken out. The tester's script passes.

**Cost.** A validator that is cut off from all 20 peers starts an attempt every 1.75 s, so it can reconnect that much later.
