// A monotonic clock that also runs while the host is suspended, which `performance.now()` does not.

/** The two clocks are read at different instants, and `Date.now()` is rounded. */
const minSuspensionMs = 100;

let suspendedMs = 0;
let wallClockOffsetMs = Date.now() - performance.now();

/** A forward step of the wall clock counts as a suspension, which only ends a deadline early. A backward one is ignored. */
export function getElapsedTimeMs(): number {
  const nowMs = performance.now();
  const offsetMs = Date.now() - nowMs;
  if (offsetMs - wallClockOffsetMs >= minSuspensionMs) suspendedMs += offsetMs - wallClockOffsetMs;
  wallClockOffsetMs = offsetMs;
  return nowMs + suspendedMs;
}
