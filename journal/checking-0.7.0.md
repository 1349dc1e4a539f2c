# Which checks has 0.7.0 had, and which does it lack?

A model tester who wrote none of the code ran these. All had four cores of an overloaded machine, with load averages of 60 to 200. [The fleet's runs](healing-on-separate-machines.md) and [the far copy's](far-copy.md#at-the-mean-load) have pages of their own.

## Fifty passes

Each ran under `tests/runner/python-tests repeat`, on 039f0699 or d7c6f37a, and then once on 4af9c119.

| Tests | Result | In the gate |
|---|---|---|
| `test_seats`, `test_move`, `test_far_copy`, three of `test_log_device`, and the six of `test_healing` that are not timed | 50 of 50 | Yes |
| `test_machines` | 50 of 50, but for the next row | Yes |
| `test_of_several_groups_created_at_once_none_is_lost` | 49 of 50 | No |
| `test_status_names_a_stuck_state_disk` | It failed its one run. The frozen disk held the server inside an entry, and `status` named only that. It has been changed since | No |

The one failure in 50 was put down to the product. If no machine answered within 1 s, `create` went on with its own file, and then said that another `apply` had come first. Stopping the machines' services for 1.5 s gave that message in both tries, and never without the stop.
The command now tries again, which the tester has not checked. The other tests that are marked `slow` have not had their passes.

## Simulator, models and audit

| Check | How much ran | Result |
|---|---|---|
| The simulator, on 4af9c119 | 920 seeds, of the 100,000 that are wanted: 400 plain, 400 of `seats`, and 40 each of `loss`, `cuts` and `crowd` | No loss or wrong answer. `simulate 1001015` missed 1.5 s after a stuck read, on links that lose one segment in 30. That looks like [the known bug](bugs/heavy-loss-misses-the-bound.md), but was not traced |
| `models/check` | 72 checks, which is about half. Most of the larger checks of `seats` and `switch` are among the rest | Each proved its claim, or found its planted fault |
| The audit, on 4af9c119 | `first-1` and `samba-1` | Both held, with longest pauses of 576 and 1,458 ms |
| | `pools` | **Failed** at its 11th fault, `change_pool_through_power_loss`, and was not run again |

In that fault the audit sends SIGHUP to replicas that it has only just started. At a load average of 156, one had not yet taken over its signals after about 0.4 s, and the signal ended it.
The other two then stalled. [Changing the gateways](../src/log/README.md#changing-the-gateways) allows that after a power loss amid a change, but nobody confirmed that this was the reason. The audit now waits until a replica has taken over its signals.

## The dial that seemed late

[One old case](testing-0.7.0.md#the-cases-of-earlier-releases) got its 300 lines up to 2 s later than it allows. That is the script's own loop, and no effect of the stall.
It starts a call after each sleep of 4 ms, among replicas that are 20 ms apart, where a sleep takes a round trip: about 22 ms. Calls that spanned the stall were answered 1.1 s after its end, and later ones within about 0.15 s of their start, and 0.45 at worst, in a sample of every eighth.
With no stall at all, the script still took 4.8 s.

## The far copy's other two targets

They still lack three quiet runs. `bench/table far-copy` was stopped after 70 s in each of three tries, which left no figure; that time included writing and importing its 4 GiB.
With `--scale 0.125` on busy cores, 512 MiB took 11.8 s from the command's start, which is 36% of the path, and a promoted copy served after 1.5 s. The path needs only 4.5 s for that much.
If the other 7 s are a fixed cost, the row's 4 GiB cannot show 90%.
