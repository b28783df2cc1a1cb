// config.json, which the page's host publishes beside the page. docs/web.md describes its fields.
import { isAddress } from "viem";
import type { Address } from "viem";

export interface BridgeConfig {
  readonly evmChainId: number;
  readonly contract: Address;
  readonly token: Address;
  readonly urls: readonly string[];
  /** The EVM node of a devnet, which gives gas to any address. */
  readonly devnetRpcUrl?: string;
}

export interface Config {
  readonly chainId: string;
  readonly seeds: readonly string[];
  readonly relayUrls?: readonly string[];
  readonly observerUrl?: string;
  readonly bridge: BridgeConfig;
}

type Checks = Record<string, (value: unknown) => boolean>;

const matches = (pattern: RegExp) => (value: unknown) => typeof value === "string" && pattern.test(value);
const listOf = (check: Checks[string]) => (value: unknown) =>
  Array.isArray(value) && value.length > 0 && value.every(check);
const optional = (check: Checks[string]) => (value: unknown) => value === undefined || check(value);
const isAddressText = (value: unknown) => typeof value === "string" && isAddress(value);
const isHttpUrl = matches(/^https?:\/\/.*[^/]$/);

function checkFields(value: unknown, checks: Checks, prefix = ""): true {
  const fields = Object(value) as Record<string, unknown>;
  for (const name of new Set([...Object.keys(fields), ...Object.keys(checks)])) {
    if (!Object.hasOwn(checks, name)) throw new Error(`config.json has the unknown field ${prefix}${name}.`);
    if (!checks[name](fields[name]))
      throw new Error(`The field ${prefix}${name} of config.json is missing or invalid.`);
  }
  return true;
}

const bridgeChecks: Checks = {
  evmChainId: Number.isSafeInteger,
  contract: isAddressText,
  token: isAddressText,
  urls: listOf(isHttpUrl),
  devnetRpcUrl: optional(isHttpUrl),
};

export async function fetchConfig(): Promise<Config> {
  const response = await fetch("config.json", { cache: "no-cache" });
  if (!response.ok) throw new Error(`The page's host has no config.json: status ${response.status}.`);
  const config: unknown = await response.json();
  checkFields(config, {
    chainId: matches(/^[0-9a-f]{64}$/),
    seeds: listOf(matches(/^.+:\d+$/)),
    relayUrls: optional(listOf(matches(/^wss?:\/\/./))),
    observerUrl: optional(isHttpUrl),
    bridge: (value) => checkFields(value, bridgeChecks, "bridge."),
  });
  return config as Config;
}
