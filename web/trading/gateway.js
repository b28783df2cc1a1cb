// The gateway's API. The page holds the gateway's credentials, never a key of the account.
import { fetchJson, ReplyError } from "../common/polling.js";

/**
 * @typedef {{apiKey: string, apiSecret: string}} Credentials
 * @typedef {{symbol: string, baseAsset: string, tick: string, lot: string, state: string}} Market
 * @typedef {{symbol: string, markPrice: string, lastFundingRate: string, nextFundingTime: number}} Quote
 * @typedef {{symbol: string, positionAmt: string, entryPrice: string, markPrice: string, notional: string,
 *   unrealizedProfit: string, unsettledFunding: string, isolatedMargin: string, liquidationPrice: string,
 *   leverage: string, marginType: string}} Position
 * @typedef {{totalWalletBalance: string, totalUnrealizedProfit: string, totalMarginBalance: string,
 *   totalInitialMargin: string, totalMaintMargin: string, totalCrossMarginBalance: string,
 *   totalCrossMaintMargin: string, availableBalance: string, positions: Position[],
 *   assets: {maxWithdrawAmount: string}[]}} Account
 * @typedef {{clientOrderId: string, symbol: string, side: string, type: ?string, status: string, price: ?string,
 *   stopPrice: ?string, origQty: ?string, executedQty: ?string, origType: ?string, reduceOnly: ?boolean, time: number,
 *   timeInForce: ?string, updateTime: number, stage: string, reason: ?string, reasonText?: ?string,
 *   submitTimeUs: ?number, preconfirmedTimeUs: ?number, savedTimeUs: ?number, height: ?number}} Order
 */

export const errorCodes = {
  unavailable: -1001,
  unknownOutcome: -1007,
  timestamp: -1021,
  noSuchOrder: -2013,
  notAuthorized: -2015,
  duplicateId: -4116,
};

/** @param {Order} order */
export const hasOutcome = ({ stage }) => ["saved", "dropped", "unknown"].includes(stage);
/** @param {Order} order */
export const isOpen = ({ stage, status }) => stage === "saved" && ["NEW", "PARTIALLY_FILLED"].includes(status);
/** @param {Order} order */
export const hadNoEffect = ({ stage, status, reason }) =>
  stage === "dropped" || status === "REJECTED" || reason === "cancelled_before_arrival";

const storageKey = "credentials";
// Longer than the gateway's own limit for a reply, so that its explanation arrives first.
const slowRequestTimeoutMs = 35_000;

/** Keeps the credentials for this tab alone. @param {Credentials} credentials */
export function storeCredentials(credentials) {
  sessionStorage.setItem(storageKey, JSON.stringify(credentials));
}

/** Moves credentials out of the address's fragment. @returns {Credentials | null} */
export function readCredentials() {
  const fragment = new URLSearchParams(location.hash.slice(1));
  const [apiKey, apiSecret] = [fragment.get("api_key"), fragment.get("api_secret")];
  if (apiKey && apiSecret) storeCredentials({ apiKey, apiSecret });
  history.replaceState(null, "", location.pathname + location.search);
  return JSON.parse(sessionStorage.getItem(storageKey) ?? "null");
}

export class Gateway {
  #credentials;

  /** @param {Credentials} credentials */
  constructor(credentials) {
    this.#credentials = credentials;
  }

  /** @type {(method: string, path: string, parameters?: Record<string, string>) => Promise<any>} */
  async sendRequest(method, path, parameters = {}) {
    const encode = (/** @type {string} */ text) => new TextEncoder().encode(text);
    const query = String(new URLSearchParams({ timestamp: String(Date.now()), ...parameters }));
    const algorithm = { name: "HMAC", hash: "SHA-256" };
    const key = await crypto.subtle.importKey("raw", encode(this.#credentials.apiSecret), algorithm, false, ["sign"]);
    const digest = new Uint8Array(await crypto.subtle.sign(algorithm, key, encode(query)));
    const signature = Array.from(digest, (byte) => byte.toString(16).padStart(2, "0")).join("");
    const options = { method, headers: { "X-MBX-APIKEY": this.#credentials.apiKey } };
    return fetchJson(`${path}?${query}&signature=${signature}`, options, slowRequestTimeoutMs);
  }

  /** Resolves to null if no order has this client order id. @type {(id: string) => Promise<?Order>} */
  async fetchOrder(id) {
    try {
      return await this.sendRequest("GET", "fapi/v1/order", { origClientOrderId: id });
    } catch (error) {
      if (error instanceof ReplyError && error.code === errorCodes.noSuchOrder) return null;
      throw error;
    }
  }

  /** Resting orders, and orders that wait for a trigger, in one form. @returns {Promise<Order[]>} */
  async fetchOpenOrders() {
    /** @type {[Order[], Record<string, unknown>[]]} */
    const [resting, waiting] = await Promise.all([
      this.sendRequest("GET", "fapi/v1/openOrders"),
      this.sendRequest("GET", "fapi/v1/openAlgoOrders"),
    ]);
    const convertWaitingOrder = (/** @type {Record<string, unknown>} */ order) =>
      /** @type {Order} */ ({
        ...order,
        clientOrderId: order.clientAlgoId,
        type: order.orderType,
        origType: order.orderType,
        stopPrice: order.triggerPrice,
        origQty: order.quantity,
        time: order.createTime,
      });
    return [...resting, ...waiting.map(convertWaitingOrder)].sort((left, right) => right.time - left.time);
  }
}

/** By symbol, in the order of listing. @returns {Promise<Map<string, Market>>} */
export async function fetchMarkets() {
  /** @type {{symbols: {symbol: string, baseAsset: string, marketState: string, isMarkStale: boolean,
   *   filters: Record<string, string>[]}[]}} */
  const { symbols } = await fetchJson("fapi/v1/exchangeInfo");
  return new Map(
    symbols.map(({ symbol, baseAsset, marketState, isMarkStale, filters }) => {
      const { tickSize, stepSize } = Object.assign({}, ...filters);
      const state = marketState === "trading" && isMarkStale ? "stale_price" : marketState;
      return [symbol, { symbol, baseAsset, tick: tickSize, lot: stepSize, state }];
    }),
  );
}
