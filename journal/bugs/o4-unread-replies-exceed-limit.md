# O4: unread replies took four times their limit

## Found by

An independent tester (a model) saw it once.

## How it showed

100 connections that requested markets and read nothing held a validator at 4 GiB, against a limit of 1.

## Cause

The limit was checked twice a second, and a connection that was closed for it kept its queue for 2 s more.

## Fix

It is also checked after each eighth of the limit in replies, and such a connection's queue is discarded at once.

## Tests

`Sessions.UnreadRepliesStayNearTheirLimit`, which reaches 14 times the limit without the fix. It models the connection's queue.

On real processes the flood peaks at 1.8 to 1.9 GiB, and all of it is returned within 15 s. The allocator's statistics show 1.4 GiB in use: the limit, the eighth between checks, replies that are being built, and rounding
to size classes. The rest is freed pages that it caches. Reading the code found one more factor of up to two, for other sizes of reply: a queue's segments kept their spare capacity. They now release it, which did not change this flood's peak.
`FramingTest.ABacklogTakesLittleMoreMemoryThanItsBytes` fails without that.

## Cost

Such a client does not get the reason for the close.
