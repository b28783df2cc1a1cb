// A cancelled order leaves its table, and a notice can move the table. Either puts another order's button under the
// second click or tap of a pair, which must not cancel that order.

const repeatIntervalMs = 3000;

let lastClick: { id: string; bounds: DOMRect; timeMs: number } | undefined;

// After a scroll, the trader expects another row at the same point.
addEventListener("wheel", () => (lastClick = undefined), { passive: true });
addEventListener("pointercancel", () => (lastClick = undefined));
addEventListener("pointerdown", (event) => {
  if (lastClick && isAtLastClick(event)) lastClick.timeMs = event.timeStamp;
});

export const isRepeatPossible = (): boolean => performance.now() - (lastClick?.timeMs ?? -Infinity) < repeatIntervalMs;

function isAtLastClick({ clientX, clientY }: MouseEvent): boolean {
  if (lastClick === undefined || !isRepeatPossible()) return false;
  const { left, right, top, bottom } = lastClick.bounds;
  return clientX >= left && clientX <= right && clientY >= top && clientY <= bottom;
}

/** Returns false for a click on the button of the order `id` at the point where that of another order just was. */
export function acceptClick(id: string, event: MouseEvent): boolean {
  if (id !== lastClick?.id && isAtLastClick(event)) {
    lastClick = undefined;
    return false;
  }
  lastClick = { id, bounds: (event.target as Element).getBoundingClientRect(), timeMs: event.timeStamp };
  return true;
}
