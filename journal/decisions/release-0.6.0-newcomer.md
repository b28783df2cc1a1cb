# A newcomer's check before release 0.6.0

An independent tester (a model) followed the README and the pages that it links, at commit c9ad7f2b, without reading source, tests or the journal.
All runs used two cores of a shared host. The guides' commands were changed only in their ports.

## What was followed

| Role | Steps | Result |
|---|---|---|
| Anyone | `make build`, `make demo`, `make contracts web` | Worked |
| Trader | The terminal session of the trader's guide. Then, on a devnet with a bridge: `contract deposit`, `withdraw`, `withdrawal status` and a complete statement | Worked; the withdrawal was paid |
| Bot author | The market maker on the packed SDK in an empty project, and ccxt through the gateway | The maker was filled. The ccxt example placed and cancelled its order |
| Operator | A fifth validator with its own keys, stake and configuration, and the sample feeder file pointed at a mock of its three venues. Then `stake leave` | It voted, proposed 12 of 60 blocks, fed three markets, and left |

No step failed as written. The trading page, the packages, systemd and a launch were not tried.

## What stopped or misled the tester

| Problem | Fix |
|---|---|
| The operator's guide had no steps for leaving. `staking.md` said to wait until `status` exits with 0 "after its last epoch". Right after `stake leave`, `status` exits with 0 and `stake show` says `left`, although the validator still holds its voting stake | The guide has a section on leaving. Both pages say to wait until `status` no longer lists the validator |
| `stake withdraw` after leaving failed with "expected 1 to the balance of 0", because the stake was unbonding | That section names the delay. The message is correct and unchanged |
| The trader's guide exported two variables, after which every command with `--devnet` failed in that shell. The bot guide has such a command | The guide unsets them |
| Its terminal session had no withdrawal | It has one |
| `oracle-feeder --once` printed nine warnings for a correct file and exited with 0, although the page said that it fails on any problem | The page says that a first warning about an unknown age is normal |

After the fixes, the shell blocks of the trader's terminal session and the bot guide passed in one `bash -e`, and so did those of the operator's guide.
With `unbonding_blocks = 300`, a departed validator withdrew its stake, and the proof verified. No test runs these three guides.

## Files from Windows editors

A validator's configuration, a genesis, a trader's key file, a consensus key, an operator token and a host list were saved in 104 variants. None was misread.

| Form | Result |
|---|---|
| CRLF, mixed line ends, trailing spaces or blank lines, no final newline | Read correctly |
| A UTF-8 byte-order mark with CRLF, in the configuration, genesis, trader's key file and host list | Read correctly |
| UTF-16, in those four | Refused. The messages for the key file and the host list do not name the encoding |
| CR alone, in TOML or the host list | Refused, with the line |
| A comment before a trader's key | Refused, with the expected prefix |
