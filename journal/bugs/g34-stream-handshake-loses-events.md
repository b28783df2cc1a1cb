# G34: A stream could miss events just after it opened

**Found by.** A model, reading the code for the cause of G20's remaining report. It was not seen on the real programs.

**Cause.** A connection became a subscriber only after the server had written the handshake's reply. A client could read that
reply, read its orders, and miss a fill before the server's thread ran again.

**Fix.** It subscribes before the reply, and its events wait for the socket.

**Test.** `StreamHubTest.AStreamMissesNeitherAnEventNorACloseDuringItsHandshake`. It fails with the fix taken out.

**Cost.** One uncontended lock per event.
