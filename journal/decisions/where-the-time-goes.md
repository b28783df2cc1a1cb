# Where the time goes

## Questions for the first run on separate hosts

One machine cannot answer these: its 32 cores do not carry 21 validators at 150,000 orders/s, and its loopback has no link.

1. At 150,000 orders/s, how much of a pre-confirmation's p99 is the client, the hosts' network, and the leader's own queues?
2. In which phase of a block do the validators wait, and why is the last one last?
3. What breaks first at 250,000 and at 400,000 orders/s?
