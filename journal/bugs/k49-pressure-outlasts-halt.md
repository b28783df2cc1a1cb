# K49: pressure outlasts the halt that caused it

**Found by** an independent tester (a model), on real processes. After one pause of 0.8 s, a maker with 600 orders/s in bursts had a third refused for as long as it traded. It also showed on 21 hosts.

**Cause.** Under pressure a lane saves at most 18 ms of its paced rate as credit, and each time that it reached its limit the pressure lasted another 300 ms. Any burst reaches that limit, although the path is idle.

**Fix.** Reaching the limit renews the pressure only if the lane has used over 90% of its recent credit, or its oldest order waits in a queue. A lasting excess leaves no credit unused.
Without a queue, the paced rate is 1.25 times the completion rate, so a lane below capacity leaves at least 20%. A lane that is late within 1.3 s of reaching its limit still comes under pressure at once.

**Rejected.** Requiring a queue alone: pacing holds the queue at 10 ms, which a busy host's jitter exceeds. More saved credit: it lets a real overload burst onto the links.

**Tests.** `ControllerTest.BurstsOnAnIdlePathDoNotProlongThePressureOfAHalt`, and every test of `sim/slow_link_test.cpp`, which ends with bursts and requires that none is refused.

**Cost.** An overload that consists only of bursts with idle gaps leaves the pressure, and enters it again once its orders are late.

**Not confirmed.** The maker's case passes on real processes. The case with 3,000 clients on seven validators could not be judged: on the starved cores at hand, its control missed the latency bound too.
Its runs had 1 to 6,117 failed orders after the halt, and the control none. It needs a run on idle cores.
