// Exact conversion between decimal text and ticks, lots and micro-USD. Text off the grid is refused, never rounded.
import type { Decimal } from "./schema/trading.js";

export const microUsd: Decimal = { mantissa: 1n, scale: 6 };

/** Returns how many times `unit` (a market's `tick` or `lot`, or `microUsd`) goes into `text`. */
export function parseUnits(text: string, unit: Decimal): bigint {
  const match = /^(-?\d+)(?:\.(\d+))?$/.exec(text);
  if (match === null) throw new RangeError(`"${text}" is not a decimal number`);
  const [, whole = "", fraction = ""] = match;
  const numerator = BigInt(whole + fraction) * 10n ** BigInt(unit.scale);
  const denominator = unit.mantissa * 10n ** BigInt(fraction.length);
  if (numerator % denominator !== 0n) throw new RangeError(`${text} is not a multiple of ${formatUnits(1n, unit)}`);
  return numerator / denominator;
}

/** Formats `count` times `unit`, with as many decimal places as `unit` has. */
export function formatUnits(count: bigint, unit: Decimal): string {
  const digits = ((count < 0n ? -count : count) * unit.mantissa).toString().padStart(unit.scale + 1, "0");
  const whole = (count < 0n ? "-" : "") + digits.slice(0, digits.length - unit.scale);
  return unit.scale === 0 ? whole : `${whole}.${digits.slice(-unit.scale)}`;
}
