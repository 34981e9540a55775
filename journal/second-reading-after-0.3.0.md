# The first fixes after 0.3.0: their testers, and the tests that they changed

Two testers who had written none of the fixes had 30 minutes with them. They also read each change to an existing test, from the diffs.

## What the fixes broke

| Bug | Caused by the fix of | |
|---|---|---|
| 6064, 6063: a swap let `mv` publish zeros, or a part | 5401 to 5408 | mended |
| 6060: a restored file could not be renamed | 5410 | mended |
| 6061, 6065: `export` removed or kept what was only local | 5301 to 5303 | mended |
| 6062: an update after a snapshot is charged the whole file | 4141 | **open** |
| 6080: a short cut destroyed a new job's output | 5010 | mended |
| 6081: a new set stopped writes | 5601 | mended |
| 6066: a swap over a mount of 0.3.0 that times out leaves dead entries | 5401 to 5408 | **open**, and with no script, since it takes that release |

Nobody has yet tried to break those mends. Neither tester could try a flood, since the machine was overloaded.

## The changed tests

None hides a failure. Those that follow a changed promise (F5, O4, P5a, Q5, M24, M31, J9 and the quotas') were judged as strict as before. These had lost coverage:

| Test | What it lost | |
|---|---|---|
| `storms.rs` | the bound on catch-ups after a healed cut | given back |
| The quotas' tests of each kind of write, and of a purge's guards | they ran only at format level 2 | in part given back |
| 5404, and `replacement.rs` | races of other calls with a swap | given back |
| `random_policies.rs` | two lower bounds, on seeds where labels lag. It needs a second map of what records have surely heard of | **not yet** |
| The stutterer in `outliers.rs` | that all its groups leave, once, and come back. It looks only at the coordinator | **not yet** |

Some later changes have had no second reader: a `go-alone` in two more tests of `restored_primary.rs` and in the scripts of 111, 914 and 2564, whose primary of two regions restarts alone, the choice of old volumes by id in `healing.rs`, the script of 6063, and `a_held_read_never_finds_a_moved_directory_without_what_it_had_before_the_move`.
That one demanded that each of three seeds catches its planted bug. After the draws had shifted one did not, and a longer pause before the write, of 4 to 9 ms, changed nothing. It now runs twelve seeds, of which all must pass and three must catch the bug.

## A test that goes by the wall clock

The simulator's checker gives a history 30 s. Seed 1106 takes 3 to 5 s of a core, and ran out of time at a load of several hundred. It should count steps.

## Failures on a starved machine

The host took up to two thirds of the cores, and the load was 400 to 1,000. About thirty tests on real clusters failed, mostly by timeouts. Those that were run again with more room passed, which shows no cause. Among the scripts were 123, 125, 2501, 2704, 3243, 5404 and 5501.
A metadata node at rest now wakes about 385 times a second, where 0.3.0 woke 228 times (one run each, and not the same profile). With dozens of clusters on one machine, that may have added to the load.
