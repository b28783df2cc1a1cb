# G52: WebSocket clients that do not read could exhaust the gateway's memory

**Found by** an independent tester (a model), on a devnet.

**How it showed.** 100 connections without an API key sent requests with ids of 100 KB and read no reply. The gateway grew from 50 MB to 1,677 MB. With many accounts, that would stop them all.

**Cause.** Each WebSocket could queue 16 MiB. The server's total of 128 MiB counted only HTTP responses.

**Fix.** A queue counts toward that total in multiples of 64 KiB, and past the total the connection whose queue has been unchanged longest is closed. A shorter queue takes no lock. The same attack then reaches 293 MB.

**Test.** `HttpTest.WebSocketQueuesShareTheServersLimit`.
