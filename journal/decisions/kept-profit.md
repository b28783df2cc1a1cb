# Profit at a paused mark pays for no other loss

## The problem

[X34](../bugs/x34-kept-profit-hides-other-loss.md) and [X40](../bugs/x40-closed-loss-falls-on-paused-market.md) returned with [the new rule for marks](mark-moves.md). Profit at a wrong, paused mark
paid for a loss in another market. The correction then bankrupted the account on its way, and the paused market's short lost 420 of 2,000 USD at its entry price.

Version 3 attributed the deficit afterwards, and the fund paid what was left. In version 4 the fund pays nothing, and the other market's winner may have closed and withdrawn.
So nobody is left to pay afterwards. The only remedy is to close the losing position before it uses the doubtful profit. A right and a wrong kept mark give the chain the same inputs, so
every such rule closes some positions that would have survived. The options differ in how many. They were weighed by reasoning.

## Options

| Which gain is doubtful | Why not |
|---|---|
| All profit since entry | It doubts profit that is months old, and misses a wrong mark that only hides a loss |
| The gain since the worst mark of two days, as for withdrawals | It doubts a gain that a later buyer never had. A range of 8% would close the other positions of most leveraged holders in any pause |
| The gain since a jump | It misses a price that was pushed up in small steps |
| **The larger of the gain since a jump, and the profit since entry within the range of two days** | Chosen |

| When the other positions close | Why not |
|---|---|
| When E - K falls below their maintenance margin | The pause itself would liquidate, with a fee, accounts that have their margin |
| Never, if E < K when the pause begins | A loss that began before the vote would grow without limit |
| Before a step takes E below K, or lowers an E that is already below K | The floor trails every gain ([X66](../bugs/x66-account-below-kept-profit-closes-at-spike.md)) |
| **Before a step takes E below K, or below the E with which the pause began if that is lower** | Chosen. It is the latest moment that keeps the promise |

K is a floor under the existing rule that no equity is negative. It enters the closing step, the review levels, the bankruptcy price, the check of a fill and the
liquidation price that is shown. The fund still pays nothing. A stale mark without a pause has no K: nobody has declared it wrong, and a feed that fails for ten seconds would close hedges.

## Cost

- An account whose hedge has gained more than its whole equity in two days loses the other leg at its first net loss in a pause. It closes at the mark or better and keeps its equity.
  The book seldom pays that, so the other side of that leg is usually deleveraged at the mark.
- A pause visits each holder of its market once, as a change of tiers does.

## What remains

- Profit that was spent before the pause, at marks that the chain trusted, is gone. Such an account can also spend the maintenance margin of its other positions on closing them, or it could not pay a fee.
- The same holds for a wrong mark that is corrected without a pause. [X65](../bugs/x65-unpaused-wrong-mark-pays-other-loss.md) shows that no rule can prevent it unless the fund pays, healthy accounts close or profit is never final.
- Only the end of a move is compared with the floor. An interrupted move can therefore spend a tick of each gaining position, and its funding.
- A wrong price that arrives without a jump and hides a loss since entry is covered only down to the entry price.
- The move that corrects the mark also moves the other marks, so that one block's losses elsewhere count as in any gap.

## Checks

X34's test expects 2,000 USD again, and X40's three tests 1,000. Their set-up had asserted that the loser survives at 117, which is the bug. The one that closes the loss during the pause now does so
at 114, and shows that a close at 117 is refused. `PauseChecker` checks the floor after every step of the random scenarios, from the views alone.

A second reader (a model) found the three tests weaker than at `27e3220` in two ways. They had lower bounds where two had had exact amounts. And `OlderLossCostsALaterBuyerNothing` traded at 113,
where the loser's deposit pays its loss, so it passed without the rule. It trades at 117 again, and all amounts are exact. The short ends with 1,020 in two tests, because it deleverages
the loser's last 20. All three fail without the rule.

## Protocol version 5

The first cost above was worse than it reads. A hedge that loses one leg is exposed when the paused market resumes, and can then lose everything ([X66](../bugs/x66-account-below-kept-profit-closes-at-spike.md)).
Four floors ran on the same random paths, in a script of 25 lines and not in the engine. An account had two positions of 2 to 9 times its deposit of 10,000 USD, and half of the accounts were hedged.
Both markets moved together before the pause, with a deviation of 15%. In the pause the open market moved as much again, and the paused one followed it only for the hedged accounts. A wrong mark was 5 to 40% too high, reached by a jump or in small steps. Each row had 10,000 paths.

| Paused mark | Floor | Other leg closed | Hedges bankrupt at the resumption | Mean loss of the paused market's other side, USD |
|---|---|---|---|---|
| Right | None | 30.4% | 147 | 76 |
| | Version 4 | 38.6% | 203 | 115 |
| | Only the gain of jumps | 30.4% | 147 | 76 |
| | **Net of the other positions' recent losses** | 30.6% | 147 | 76 |
| Wrong | None | 4.5% | 10 | 174 |
| | Version 4 | 27.9% | 151 | 105 |
| | Only the gain of jumps | 11.6% | 46 | 118 |
| | **Net of the other positions' recent losses** | 15.5% | 61 | 105 |

The net floor costs almost nothing at a right mark, and protects the other side as well as version 4 at a wrong one. The expectation had been a trade between the two. But closing a hedge's leg also hurts the paused side,
because that leg is what pays when the paused market really falls. With deviations of 7% and 5%, the four floors' mean losses were within 1 USD of each other.

One account can still cost the paused side more than in version 4: the part of its recent losses that its deposit had covered is no longer kept.
[X111](../bugs/x111-earlier-loss-removes-pause-floor.md) therefore added a lower bound, the net gain of jumps. The table does not include it.
[X76](../bugs/x76-pause-keeps-profit-never-earned.md) changed which jumps count, and [X65](../bugs/x65-unpaused-wrong-mark-pays-other-loss.md) which marks freeze.
