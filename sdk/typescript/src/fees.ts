// The fee rates of an account in a market.
import type { FeeTier, MarketParameters } from "./schema/trading.js";

/** The highest tier that `rollingVolume`, from an `AccountSnapshot`, reaches, or else the market's own rates. */
export function getFeeRates(market: MarketParameters, rollingVolume: bigint): FeeTier {
  const { makerFeePpm, takerFeePpm, feeTiers } = market;
  return feeTiers.findLast((tier) => tier.minVolume <= rollingVolume) ?? { minVolume: 0n, makerFeePpm, takerFeePpm };
}
