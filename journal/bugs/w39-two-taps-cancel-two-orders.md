# W39: two taps on Cancel cancelled two orders

**Found by** an independent tester (a model). The taps were 0.5 s apart.

**Cause.** Rows were held only under a hovering pointer, and since W12 a touch never hovers.

**Fix.** Rows are also held for 3 s after a *Cancel*. In that time a click within that button's former bounds cancels no other order, and says so. That covers any movement of the table. A scroll ends it.

**Test.** "W39" and "W35" in `tests/web/positions_and_tabs.test.js`, in Chromium.

**Cost.** None.

**What failed.** The first test replaced `performance.now` during clicks, which broke the SDK's deadlines. The page now dates a click by its event.
