// Places and cancels one order with unmodified ccxt, through a gateway.
// Usage: TUVALO_API_KEY=KEY TUVALO_API_SECRET=SECRET node place-order.js GATEWAY_URL
import ccxt from "ccxt";

const gatewayUrl = process.argv[2];
if (gatewayUrl === undefined) throw new Error("usage: place-order.js GATEWAY_URL");
const exchange = new ccxt.binanceusdm({
  apiKey: process.env.TUVALO_API_KEY,
  secret: process.env.TUVALO_API_SECRET,
  // These two would call Binance's spot and margin APIs, which the gateway does not serve.
  options: { fetchCurrencies: false, fetchMargins: false },
});
for (const [name, url] of Object.entries(exchange.urls.api)) {
  exchange.urls.api[name] = url.replace(/^https:\/\/[^/]+/, gatewayUrl);
}
await exchange.loadHttpProxyAgent();

const symbol = "BTC/USDC:USDC";
const { markPrice } = await exchange.fetchFundingRate(symbol);
const order = await exchange.createOrder(symbol, "limit", "buy", 0.01, 0.99 * markPrice);
console.log(`order ${order.id}: buy ${order.amount} at ${order.price} is ${order.status}`);
console.log(`order ${order.id} is ${(await exchange.cancelOrder(order.id, symbol)).status}`);
