# S1: a client with no account locked every trader out

**Found by** an independent tester (a model). It logged 8,192 new keys in on 245 connections to each validator. No trader could log in afterwards.

**Cause.** The 2,000,000 logins were one first-come pool. So were the 65,536 connections, and the listener's sockets before their handshake.

**Fix.** A connection's owner is the first funded account that it uses. A full pool now accepts the newcomer and closes another connection: first those without an
owner, then one of the owner that holds the most. One sixteenth of the connections is kept free of owners, because every connection starts without one. At the listener's
limit the oldest unfinished handshake is closed.

**Failed attempt.** Ranking single connections by their logins. With one login on each of many connections, a funded flooder tied with an honest trader, who was older and
was closed. The test showed it. Logins are now summed by owner.

**Tests.** `Sessions.AFullLoginPoolStillServesFundedTraders`, `Sessions.AFullConnectionPoolStillServesFundedTraders` and
`NetworkTest.SilentSocketsGiveWayAtTheConnectionLimit`. The tester's script passes.

**Cost.** A few ordered-set operations per login, and one branch per order. Funded traders have 61,440 connections in place of 65,536. Someone with thousands of once-funded
accounts still counts as thousands of owners (K30).
