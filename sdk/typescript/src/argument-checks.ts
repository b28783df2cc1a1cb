// Checks the arguments of public functions at run time, because JavaScript has no compiler to refuse a misspelled field.
// An error names the function, the argument and the field. It never quotes a string, which may be a secret.

/** Throws a TypeError or a RangeError that starts with `path`. */
export type Check = (value: unknown, path: string) => void;
/** One check per parameter, by name and in order. */
type Parameters = Readonly<Record<string, Check>>;

function describeValue(value: unknown): string {
  if (value === undefined || value === null) return String(value);
  return Array.isArray(value) ? "an array" : `a value of type ${typeof value}`;
}

export function satisfying(description: string, isValid: (value: unknown) => boolean): Check {
  return (value, path) => {
    if (!isValid(value)) throw new TypeError(`${path} must be ${description}, not ${describeValue(value)}`);
  };
}

export const anyBigInt = satisfying("a bigint", (value) => typeof value === "bigint");
export const anyBoolean = satisfying("a boolean", (value) => typeof value === "boolean");
export const anyBytes = satisfying("a Uint8Array", (value) => value instanceof Uint8Array);
export const anyFunction = satisfying("a function", (value) => typeof value === "function");
export const anyString = satisfying("a string", (value) => typeof value === "string");
export const anyObject = satisfying(
  "an object",
  (value) => typeof value === "object" && value !== null && !Array.isArray(value),
);
/** For a value that a codec checks. */
export const anyValue: Check = () => undefined;

function numberWhere(description: string, isValid: (value: number) => boolean): Check {
  const checkType = satisfying(description, (value) => typeof value === "number");
  return (value, path) => {
    checkType(value, path);
    if (!isValid(value as number)) throw new RangeError(`${path} must be ${description}, not ${value as number}`);
  };
}

export const milliseconds = numberWhere("a number of milliseconds from 0", (value) => value >= 0);

export function integerIn(min: number, max: number): Check {
  return numberWhere(
    `an integer from ${min} to ${max}`,
    (value) => Number.isInteger(value) && value >= min && value <= max,
  );
}

export function bytesOf(size: number): Check {
  return satisfying(`a Uint8Array of ${size} bytes`, (value) => value instanceof Uint8Array && value.length === size);
}

/** The choices are public, so the error quotes the value. */
export function oneOf(choices: readonly string[]): Check {
  return (value, path) => {
    if (!choices.includes(value as string)) {
      throw new RangeError(`${path} must be one of ${choices.join(", ")}, not ${String(value)}`);
    }
  };
}

export function optional(check: Check): Check {
  return (value, path) => (value === undefined ? undefined : check(value, path));
}

export function arrayOf(check: Check): Check {
  const checkType = satisfying("an array", Array.isArray);
  return (value, path) => {
    checkType(value, path);
    for (const [index, element] of (value as unknown[]).entries()) check(element, `${path}[${index}]`);
  };
}

/** Returns the cause if `value` has a field outside `names`. */
export function describeUnknownField(value: object, names: ReadonlySet<string>): string | undefined {
  for (const name in value) {
    if (!names.has(name)) return `unknown field "${name}"; the fields are ${[...names].join(", ")}`;
  }
  return undefined;
}

/** The compiler requires a check for every field of `T`. */
// eslint-disable-next-line @typescript-eslint/no-unnecessary-type-parameters -- The caller names `T`.
export function objectOf<T>(fields: { readonly [Name in keyof T]-?: Check }): Check {
  const entries = Object.entries<Check>(fields);
  const names = new Set(Object.keys(fields));
  return (value, path) => {
    anyObject(value, path);
    const cause = describeUnknownField(value as object, names);
    if (cause !== undefined) throw new TypeError(`${path} has the ${cause}`);
    for (const [name, check] of entries) check((value as Record<string, unknown>)[name], `${path}.${name}`);
  };
}

/** `Array.prototype.map` and its like pass an element, its index and the array. */
function isArrayCallback([element, index, array]: readonly unknown[]): boolean {
  return Array.isArray(array) && typeof index === "number" && array[index] === element;
}

export function createArgumentCheck(
  functionName: string,
  parameters: Parameters,
): (values: readonly unknown[]) => void {
  const entries = Object.entries(parameters).map(([name, check]) => ({ path: `${functionName}: ${name}`, check }));
  return (values) => {
    let index = 0;
    for (const { path, check } of entries) check(values[index++], path);
    if (values.length <= entries.length) return;
    const extraIndex = values.findLastIndex((value) => value !== undefined);
    if (extraIndex < entries.length || (entries.length === 1 && isArrayCallback(values))) return;
    throw new TypeError(`${functionName}(${Object.keys(parameters).join(", ")}) takes no argument ${extraIndex + 1}`);
  };
}

/** A decorator for a method, and a wrapper for a function. An async function rejects where another throws. */
export function checked(parameters: Parameters) {
  return <F extends (...values: never[]) => unknown>(target: F): F => {
    const checkArguments = createArgumentCheck(target.name, parameters);
    function callChecked(this: unknown, ...values: never[]): unknown {
      checkArguments(values);
      return target.apply(this, values);
    }
    async function callCheckedAsync(this: unknown, ...values: never[]): Promise<unknown> {
      return await callChecked.apply(this, values);
    }
    const wrapper = target.constructor.name === "AsyncFunction" ? callCheckedAsync : callChecked;
    return Object.defineProperty(wrapper, "name", { value: target.name }) as F;
  };
}
