# Fourth review of changed tests

Somebody who changed none of them read each test that was changed or deleted between `f1cd14a7` and `f6b5b7da`, and asked whether it is as strict as before.
Every Rust test was compared by name and by body, those inside source files too, and every hunk that removes a line from a test's helpers, a script or the audit was read. New tests were not judged.

## Looser than the promise allowed, and restored

| Test | Change | Judgement |
|---|---|---|
| The audit's `misled` | It waited out the cache's time before its write, and so only repeated `overtaken` | None of its paths passes a directory that has moved, so R7 owes an exact answer at once. The wait is gone |
| The audit's `kept` | It no longer borrowed `emptied`, "since directories move" | None moves there. It is back, with `versions` and `claim` |

Both were run as restored, on `dc90bfaa` with no faults, and held: 30 s of `misled`, and 60 s of `emptied` among seven other rounds on cached mounts.

## Looser, and not restored

`a_client_that_has_lived_a_while_leaves_a_paused_node_for_its_standby` now demands a wait of 20 to 60 ms, where it was 100 to 160. But its client first makes 100 reads, not 20, to earn a hedge.
**A quiet client's wait is no longer tested.** By the code it is hedged for free after 120 ms. Both cases should run.

## Looser, because the promise is

R6 to R9 were reworded on purpose, for mounts with `--cache` alone.

| Test | Change | Judgement |
|---|---|---|
| The two scripts of 1930, `nor_back_up_from_a_stale_directory`, `a_rename_whose_kept_source_has_gone…` | Deleted | Each demands what R7 now gives up: a path or a kind as it is, where the kernel keeps a name |
| `no_write_goes_by_a_stale_path` | Eight of its 18 writes went: `chmod`, `setxattr`, `cd`, `rm -r`, `mv x d/` and the like | R7 allows those. The ten that stay demand more than R7 does |
| `every_kind_of_lock…` | It reads the counter by an open, not by `stat`, and swaps no directory | R8. L3's "a grant shows the newest version" thus holds for opens and descriptors, not for `stat` by path |
| `no_read_is_older_than_the_time` | It waits 320 ms after its poller, not 300 beside it | R6 counts from the kernel's receipt. It also runs with `--cache-all` |
| The audit's `kept` and its judge | No `published`. A rename's `ENOTDIR` or `EISDIR` is left out of the order | R7. The judge is stricter for opens, listings and absences, which must now be exact |

## Changed with a mechanism

| Test | Change | Judgement |
|---|---|---|
| `a_learner_applies_again_after_a_power_cut…` | It waits for the learner's safe time, not for its applying | The old claim is false by design. What a reader was *shown* must still survive, and `lasting.rs` and `stalled_learners.rs` test that, with a planted bug |
| `a_learner_shows_the_same_time_again_after_a_power_cut` | Its learner has a tide mark now | As strict for other regions. A learner *in the primary* is no longer covered. What that shows is on most voters' disks, in the same region |
| `a_read_that_is_repeated_is_counted_once` | Its client has no standby | As exact for repeats. But **a hedged read is counted at both nodes**, by at most 3%, and nothing tests that share in `top` |
| `a_burst_is_free_and_a_standing_queue…` | The line for the upkeep of leases went | Those now bypass the gate, in `Entrant::of`. **No test of the gate asserts that** |
| `the_ids_of_new_directories_and_of_snapshots_never_meet` | Half of it went with `unreserved` | `ageing.rs` has that half: no new id is reserved, for the highest draws |
| `test_users_manage_their_own_keys…` (4500) | A key whose file is rewritten must be refused, where it had to be served | The opposite demand, and the safer one. The revocation is checked as before, on a second key |
| `with_laggard`, of five tests of snapshots | It waits for the learner's safe time before the kill | The old timing no longer gave the set-up that they need: five lines on the learner's disk. Their checks are the same |
| The fault runner's deck | Two more cards | A seed deals other faults. No card went, and each of the others comes a little less often |

## As strict, or stricter

| Test | Change |
|---|---|
| `and_so_does_one_that_came_back_before_an_upgrade` (4505) | Its pretended upgrade sets the time that a real one sets. The checks are the same |
| `a_multiplier_agrees_with_plain_arithmetic` | Random bytes, four shapes, twelve lengths and a guard byte |
| `where_the_closer_cannot_be_seen…` | Its first line gained the release that precedes every last close, and there are five more cases |
| `a_mount_sees_its_own_changes_at_once`, `nobody_gets_past…`, `paths_take_one_form` | More cases |
| `warm_reads_ask_no_node…` | Split in two. The kernel's half runs with the mount stopped |
| The scripts of 3305, 4382, 4402, 4404, 4405 and 4420 | They may no longer fail |
| The model of `kv`, and the namespace's `World` | They also check rehearsals and scans of recent rows |
| Three tests in `read_port.rs` | Their bodies became helpers that learners share, with the same numbers |
| Tests of rows, layers, the backlog, `top`, the gate's burst and parity | They follow new signatures |
| `drive.rs` | It forgives a listing `CursorLost`, which no listing can get |
| `faults/members.rs` | It changes sets as `admin` now does |

## Tests that are new since `f1cd14a7`, and were changed again

| Test | Change | Judgement |
|---|---|---|
| `a_held_read_never_finds_a_moved_directory…` | A lag of 40 ms, for 60 | Sound. A read now leaves the port at 50 ms, and the test still must catch its planted bug on every seed |
| `a_leader_that_stops_costs_a_crowd_afar…` | Its paused case failed by 5 ms, was taken out, and came back with the fix | The bound is the same. Each case has one seed, where the kill had two |
| `and_though_all_of_its_disks_stand_still` | Hung disks, for starved connections | It had passed without its guard. Nobody has seen the new form fail either |
| `slow_nodes.rs`, and the budget of hedges | A client begins with none, so these earn theirs first | They follow the design |

The reviewer moved the body of `a_crowd_writes_while_packets_are_lost…` into a helper, with the same seeds, faults and checks, and gave the audit's added nodes a port for metrics. Nobody else had read those when this was written.

## The promises

| Row | Change | Allowed by |
|---|---|---|
| R6 to R9 | The kernel's cache. They except P2, P12, D1, M27, E3 and R4, and nothing else | The design's list for this round, only under `--cache` and `--cache-all` |
| M30 | New. It excepts P5, E7 and M12 | The same, only under `--wait-for-primary` |
| X11 | A datagram may carry a write, once | The same |
| M31, M32, Z1, Z2 | New promises | They weaken nothing |
| K31, K63, and `--cache` in K41 | Gone | K63 is mended. The other two are now part of R7 |
| K74 | From a limit to an open bug | It is stricter |
| K80, K82, K83 | Open bugs that are newly listed, not new | Each has its expected failure |
| K81 | A new limit: what is left of 4402 | The general rule that a true refusal replaces service where two histories look the same |
