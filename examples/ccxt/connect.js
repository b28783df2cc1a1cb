// Sets up unmodified ccxt for a gateway.
import ccxt from "ccxt";

/** As the `params` of a call that creates, edits or cancels orders, it makes the call return at the pre-confirmation. */
export const PRECONFIRM = { newOrderRespType: "ACK" };

/**
 * @param {Record<string, any>} urls
 * @param {string} gatewayUrl
 */
function rewriteUrls(urls, gatewayUrl) {
  for (const [name, value] of Object.entries(urls)) {
    if (typeof value === "object") rewriteUrls(value, gatewayUrl);
    else urls[name] = value.replace(/^(http|ws)s:\/\/[^/]+/, gatewayUrl.replace("http", "$1"));
  }
}

/**
 * @param {string} gatewayUrl
 * @param {string} apiKey
 * @param {string} secret
 * @returns {Promise<import("ccxt").Exchange>}
 */
export async function connectToGateway(gatewayUrl, apiKey, secret) {
  // These two options would call Binance's spot and margin APIs.
  const options = { fetchCurrencies: false, fetchMargins: false };
  // ccxt's rate limiter would delay each order by far more than a pre-confirmation takes.
  const exchange = new ccxt.pro.binanceusdm({ apiKey, secret, options, enableRateLimit: false });
  rewriteUrls(exchange.urls.api, gatewayUrl);
  // ccxt picks error classes by host name.
  Object.assign(exchange.exceptions.exact, exchange.exceptions.linear.exact);
  // ccxt's own method returns Binance's fees from a built-in table.
  exchange.fetchTradingFees = async () =>
    exchange.indexBy(await Promise.all(exchange.symbols.map((symbol) => exchange.fetchTradingFee(symbol))), "symbol");
  // Without an agent, ccxt refuses ws:// URLs.
  await exchange.loadHttpProxyAgent();
  await exchange.loadMarkets();
  return exchange;
}
