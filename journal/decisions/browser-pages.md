# Browser pages

**Problem.** The trading page holds credentials that can trade, and both pages show text that strangers choose (validator
names). They must also build with `make build`, which needs no Node.js.

## No framework, no build step

Considered, not built: a bundled TypeScript application. It would make the C++ build depend on npm, or put generated files
in the repository. Plain modules with JSDoc types get the same `tsc --strict` check and are embedded as they are.

Safety does not rest on escaping. Elements are built with `append`, which makes text nodes, and the policy requires Trusted
Types while allowing no policy, so a later `innerHTML` throws.

Tables are rebuilt on each poll, and a short function patches the old tree to match. Replacing the tree would lose a click
whose press and release straddle a poll. Patching has its own trap: a kept Cancel button would keep a listener for the order
that used to be in that row. So buttons have no listeners; the order's id is an attribute, and the document handles clicks.

## Where the chart's history comes from

| Option | Why not, or why |
|---|---|
| Sample in the page | The chart is empty each time the page opens |
| Ask an observer | It learns which market the trader watches, and prices are stored with each block's outputs, so an hour is many large reads |
| Sample in the gateway (chosen) | It already reads all markets twice a second. An hour of 120 markets is 7 MB, by calculation |

The same layout shaped the explorer. A block lists only the prices that it set, so the observer keeps the latest per market,
reads each block once for all viewers, and skips blocks whose public hash is that of an empty result.

## What the first screenshots showed

- The header's price and the chart's last price differed (99,972.6 and 99,984.2), because two loops polled them. One loop
  now fetches both.
- Entry prices had five decimals, and price tags ran into axis labels.

The ticket first asked for an answer at pre-confirmation. An order refused for margin then read "sent" in the ticket, and
its refusal showed only in one tab. It now waits for the saved outcome; the table still shows each step.

## The trading page's latency and size

Headless Chromium, a relay and a devnet of 4 validators shared 3 cores of a busy host, during the development of release 0.6.0.

| What | Result | Measured by |
|---|---|---|
| A new wallet's account, deposit, two trades and withdrawal, until it has its tokens back | 14 s. The deposit takes 5.6 s and the withdrawal 5 s, with a dispute period of 3 s | `tests/web/wallet_round_trip.test.js`, which prints each step's time. Proof profile `none` |
| From a click to the pre-confirmation, with the write to IndexedDB | Median 35 ms, at most 88 ms | The tooltips of 20 limit orders. 120 markets, proof profile `standard` |
| From a click to the saved order | Median 74 ms, at most 117 ms | The same |
| From a reload to an enabled ticket | 0.6 s | The same devnet, three reloads |
| The script | 230 KB with gzip | `gzip -c build/web/main.js \| wc -c` |
