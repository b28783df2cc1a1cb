// Reads typed values, and runs the handlers of buttons and forms.
import { microUsd, parseUnits } from "@tuvalo/sdk";
import type { Decimal } from "@tuvalo/sdk";

import { createSpan, getElement, getInput, setContent } from "../common/dom.js";
import { formatCount } from "./figures.js";
import { describeError } from "./wallet.js";

const maxCount = 2n ** 63n - 1n;
/** As the page shows numbers. A single comma without a decimal point could be a decimal comma, and is refused. */
const groupedNumberPattern = /^-?[1-9]\d{0,2}((,\d{3})+\.\d+|(,\d{3}){2,})$/;

export const getValue = (id: string): string => getInput(id).value.trim();
export const getChoice = (id: string): string => (getElement(id).querySelector(":checked") as HTMLInputElement).value;
export const getDialog = (id: string): HTMLDialogElement => getElement(id) as HTMLDialogElement;

/** A disabled field is neither validated nor sent. */
export function setFieldUsed(id: string, isUsed: boolean): void {
  getInput(id).disabled = !isUsed;
  getInput(id).closest("label")?.toggleAttribute("hidden", !isUsed);
}

/** Returns the field's value as a count of `unit`. A value off the grid is refused, never rounded. */
export function readSignedCount(id: string, name: string, unit: Decimal): bigint {
  const text = getValue(id)
    .replace(/^\+(?!-)/, "")
    .replace(groupedNumberPattern, (number) => number.replaceAll(",", ""))
    .replace(/(?<=^-?)\./, "0.");
  if (!/^-?\d+(\.\d+)?$/.test(text)) throw new Error(`Enter the ${name} as a number, such as 12.5, with no commas.`);
  try {
    return parseUnits(text, unit);
  } catch (cause) {
    throw new Error(`The ${name} must be a multiple of ${formatCount(1n, unit)}.`, { cause });
  }
}

/** As `readSignedCount`, for a value above zero. */
export function readCount(id: string, name: string, unit: Decimal = microUsd): bigint {
  const count = readSignedCount(id, name, unit);
  if (count <= 0n || count > maxCount) throw new Error(`The ${name} is too ${count <= 0n ? "small" : "large"}.`);
  return count;
}

export function readInteger(id: string, name: string, minValue: number, maxValue: number): number {
  const value = Number(getValue(id));
  if (/^\d+$/.test(getValue(id)) && value >= minValue && value <= maxValue) return value;
  throw new Error(`The ${name} must be a whole number from ${minValue} to ${maxValue}.`);
}

const busyMessageIds = new Set<string>();

/** Shows the progress and the error of `task` in the element `messageId`, and ignores other tasks there meanwhile. */
export async function runTask(messageId: string, task: (report: (text: string) => void) => unknown): Promise<void> {
  if (busyMessageIds.has(messageId)) return;
  busyMessageIds.add(messageId);
  setContent(messageId);
  try {
    await task((text) => setContent(messageId, text));
  } catch (error) {
    setContent(messageId, createSpan("bad", describeError(error)));
  }
  busyMessageIds.delete(messageId);
}
