// Formats values for display. Prices and sizes stay decimal strings, so none is rounded.

/** Groups the digits before the decimal point. @param {string | number} decimal */
export function formatDecimal(decimal) {
  return String(decimal).replace(/\d+/, (digits) => digits.replace(/\B(?=(\d{3})+$)/g, ","));
}

/** Rounds to cents. @param {string | number} usd */
export const formatMoney = (usd) =>
  formatDecimal(
    Number(usd)
      .toFixed(2)
      .replace(/^-0\.00$/, "0.00"),
  );

/** What a node reports if nothing bounds its block's age. */
export const unknownAgeMs = 1e12;

/** @param {number} durationMs */
export function formatDuration(durationMs) {
  if (durationMs >= unknownAgeMs) return "an unknown time";
  if (durationMs < 10) return `${durationMs.toFixed(1)} ms`;
  if (durationMs < 1000) return `${Math.round(durationMs)} ms`;
  const seconds = Math.floor(durationMs / 1000);
  if (seconds < 120) return `${seconds} s`;
  return seconds < 7200 ? `${Math.floor(seconds / 60)} min` : `${formatDecimal(Math.floor(seconds / 3600))} h`;
}

// All times are UTC.
/** @param {number} timeMs */
export const formatDateTime = (timeMs) => new Date(timeMs).toISOString().slice(0, 19).replace("T", " ");
/** @param {number} timeMs */
export const formatTime = (timeMs) => new Date(timeMs).toISOString().slice(11, 23);

/** Turns "STOP_MARKET" or "stop_market" into "Stop market". @param {string} name */
export const formatName = (name) => name.charAt(0).toUpperCase() + name.slice(1).toLowerCase().replaceAll("_", " ");

/** @param {unknown} error */
export const getErrorMessage = (error) => (error instanceof Error ? error.message : String(error));
