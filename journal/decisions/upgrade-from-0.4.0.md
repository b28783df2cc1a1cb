# Checking the upgrade from release 0.4.0

All runs had four validators and an observer on one machine, with the proof profile `none`. None found a fault of the new release.

## The committed sample

`tests/upgrade/write_sample.js` made it with release 0.4.0: 149 blocks with 105 trades, 8 withdrawals and a funding settlement, a gateway and a
`history` state file, all killed under load. `previous_release_0_4.test.js` replays it from the genesis, compares it before and after the vote for
version 3, and trades on. It shares its checks with the test of 0.3.0.

- It takes 10 MB, against 3.8 MB for 0.3.0. Each validator pads a block's account updates to 32 KiB and encrypts them under its own key.
  Sending the load in bursts, and longer blocks, hardly reduced that.
- It holds no liquidation. The runs below cover those.
- The gateway's `credentials.toml` is an absolute link, so a moved directory stops with an error that names it. The script makes the link relative.

## By hand

| Run | Result |
|---|---|
| Each validator in turn moves to the new release, under 300 orders/s from 0.4.0's `tuvalo load`, with 0.4.0's observer following. Then the observer moves, and three validators vote under the new `tuvalo load`. Two runs | Each saved 19,500 of 19,500 orders, and passed `tuvalo check --strict`. The longest block gaps were 268 and 136 ms. Both releases' `tuvalo status` exited with 0 after each step |
| X1's case on 0.4.0, until every validator has died twice. Then the new release, the vote, and a restart of all with one empty disk | The chain resumed on version 2, and reached version 3. The empty validator caught up |
| The same after X2's case, with no snapshot that 0.4.0 could load | The same. The fund stayed at -355.50 with a bad debt of 527.50 until version 3, and was then 0 with 883.00 |

X2's script ran twice. In the first run its last request, to the observer that had just been restarted, failed to connect. The second polled, and found it live.
