// The delay before a reconnection. Jitter keeps clients that lost a validator together from returning together.
const firstDelayMs = 100;
const maxExponent = 4;

/** Doubles with `failureCount` up to a mean of 1.6 s, and is within half of its mean. */
export function drawBackoffMs(failureCount: number): number {
  return firstDelayMs * 2 ** Math.min(failureCount, maxExponent) * (0.5 + Math.random());
}
