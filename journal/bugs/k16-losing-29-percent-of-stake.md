# K16: losing 29% of stake stopped blocks (not reproduced)

**Found by** the project's own measurements. At the peak rate on separate hosts, before release 0.4.0, blocks had stopped for 1.2 to 1.4 s.

**Cause.** Dead relays: see [degraded-committee.md](../decisions/degraded-committee.md). That fix is in release 0.4.0, and had been shown only in a model.

**Fix.** None further. A first try on four busy cores was too starved to tell: 825 and 409 ms, with controls of 902 and 451.

The second ran 21 validators on an otherwise idle 32-core AMD EPYC virtual machine, which carries about 8,000 orders/s with the `standard` proof. Six consecutive leaders got SIGKILL 8 s into an even load of 16 s.
The releases alternated three times. No order was refused, dropped or left without a pre-confirmation, and `check --strict` passed each time.

| Longest block gap from the kill on, ms | 0.4.0 | 0.5.0 at `db30e28` |
|---|---|---|
| 4,000 orders/s | 76, 67, 72 | 91, 60, 82 |
| 6,500 orders/s | 159, 94, 92 | 99, 125, 65 |

One machine cannot reach the rate at which lanes use relays, so this does not test 150,000 orders/s on separate hosts. `peak_model --fault kill` models that, and gave 83 ms.

**Test.** `sim.power_loss_of_six_validators_at_the_peak_loses_no_order` and `OverloadOf.LosingTwoOfSevenValidatorsIsAbsorbed`, which both predate this.

**Cost.** None.
