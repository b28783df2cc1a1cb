// Places and cancels one order with unmodified ccxt, through a gateway.
// Usage: TUVALO_API_KEY=KEY TUVALO_API_SECRET=SECRET node place-order.js GATEWAY_URL
import { connectToGateway, PRECONFIRM } from "./connect.js";

const gatewayUrl = process.argv[2];
if (gatewayUrl === undefined) throw new Error("usage: place-order.js GATEWAY_URL");
const exchange = await connectToGateway(gatewayUrl, process.env.TUVALO_API_KEY, process.env.TUVALO_API_SECRET);

const symbol = "BTC/USDC:USDC";
const { markPrice } = await exchange.fetchFundingRate(symbol);
const order = await exchange.createOrder(symbol, "limit", "buy", 0.01, 0.99 * markPrice, PRECONFIRM);
console.log(`order ${order.id}: buy ${order.amount} at ${order.price} is ${order.status}`);
// Without PRECONFIRM, a call returns at finality.
console.log(`order ${order.id} is ${(await exchange.cancelOrder(order.id, symbol)).status}`);
