# D39: a validator in a crash loop raised no alert

**Found by** an independent tester (a model).

**How it showed.** A validator was killed 2 s after each start and restarted 2 s later. In 90 s, Prometheus with the shipped rules raised nothing.

**Cause.** Each failed scrape marks the node's series stale, which resets every rule's `for` timer. Each successful one resets that of `TuvaloNodeDown`.

**Fix.** Validators and observers export `tuvalo_start_time_seconds`, and `TuvaloNodeRestarting` fires at its third change in 10 minutes. A range query ignores staleness, and the rule has no timer.
A node that is never scraped raises `TuvaloNodeDown`. The tester's case now gets the alert, with 22 crashes and 59% of the scrapes failed.

Counting the changes of `up` needs no new metric. It misses a restart between two scrapes, and takes three lost scrapes for a crash loop.

**Tests.** The rule's entry in `deploy/prometheus/alerts_test.yml`, where two restarts raise nothing, and "the start time of each kind of node is constant" in `tests/monitoring.test.js`.

**Cost.** Three planned restarts of one node in 10 minutes also raise it.
