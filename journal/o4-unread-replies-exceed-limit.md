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

`Sessions.UnreadRepliesStayNearTheirLimit`, which reaches 14 times the limit without the fix. It models the connection's queue;
the flood was not repeated on real processes.

## Cost

Such a client does not get the reason for the close.
