# The predicted funding rate is not published

## Question

Other exchanges push the rate that the current hour would settle at. Here the book is private (P5). The rule was to publish it only if it shows nothing about the book that the
settled rate does not.

## Why it does

The settled rate is one number per market and hour: a function of the premium's mean. A prediction is the same function of the mean so far. Block times are public, so two
predictions give the mean premium between them, and with it the impact price of the book in that interval.

| Prediction | What the public learns, computed from the rate's formula |
|---|---|
| With every block, in ppb | Outside the clamp's range: one minute into the hour, the block's impact price to 0.001% of the mark. At the hour's end, to 0.06% |
| Every minute, rounded to 0.001% | The minute's mean impact price to 0.016% in the second minute, and to 0.5% in the last |
| Once, at the half hour, as a sign | In which half of the hour the book was off the mark |
| With noise | Fresh noise averages out. Fixed noise cancels in differences |

A premium is zero unless 10,000 USD rest at a better price than the mark. So a step in the prediction shows that such an order arrived, its side, and when. Any figure that depends on the
premium and appears before the hour's end tells two books apart that give equal settled rates.

## The nearest safe figures

- The last settled rate and its time. Both are already pushed with the marks, and the gateway gives that rate where Binance gives its prediction.
- 0.00125% an hour, from the interest term. That is the exact rate of every fully measured hour whose mean premium lies between -0.04% and 0.06%.

A shorter funding interval would give fresher rates. It publishes more of the book in the same way, so that is a decision about P5, and not about the SDKs.
