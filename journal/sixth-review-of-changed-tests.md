# Tests that changed with the work on speed and floods

By reading alone, by a tester who wrote none of them. Files that only gained tests are left out.

| Test | Change | Verdict |
|---|---|---|
| simulated/datagrams.rs `a_firewall_delays_one_read…` | The one slow read: 1,000 → 1,500 ms | Looser. **Allowed** by the new R2 |
| … `a_node_that_stops_is_left…` | 400 → 1,500 ms | Looser. **Allowed** for a pause and a power cut (Q5). It also covers `Death::Kill`, which is no silence, and could have kept 400 ms |
| … `…leaves_a_paused_node_for_its_standby` | 100..160 → 100..1,500 ms | Looser. **Allowed** by the one timeout. It can no longer tell whether the standby is used |
| client/detector.rs `a_silent_node_is_left_soon…` | 300, 500 → 900, 1,100 ms | Still exact. **Allowed** by the one timeout |
| net/port/backlog.rs, the two tests of `Pace` | Removed with that code | Nothing is left to test, and no promise rested on them. Clients of 0.3.0 are now deferred at the slowest gap only |
| … `the_wait_decides…` | Now `callers_who_take_no_receipts…` | The same pauses. **Two checks are lost**: crowded from 20 ms on (moved to round.rs), and that another user's first pause is still 50 ms |
| … its three tests of fairness | New API | As strict |
| net/datagram/windows.rs `a_crowded_user_sends…` | Same text, but `MAX_HOLD` went from 250 ms to 1 s | As strict in form. Within 1.5 s |
| net/datagram/tests.rs, simulator's port_caller.rs | A new argument and record kind; a receipt is waited out | As strict |
| simulated/cold_reads.rs `a_batch_of_cold_reads…` | On a slow disk: over 2 handovers → at most 2 | As strict, about the opposite mechanism. Answers, load and seeds are the same. No promise is involved |
| consensus/memory.rs (the simulated disk) | Reads that do not wait end in each way in turn, and never succeed under `on_read` | As strict |
| kv/row.rs `a_row_answers_for_no_other…` | Removed with the type | **Nearly covered** by the model test of rows/mod.rs (two owners, empty and absent values). Nothing forces two keys to one hash, so the comparison of owner and key in `Part::find` could be dropped unnoticed |
| kv/tests/overlay.rs | More kinds of step, 400 → 640 steps, `settle`, `try_fetch` | Stricter. Each old kind is drawn at least as often |
| metadata/reads/index `a_directory_is_asked_for…` | Passes the old threshold, 2 | As strict. The new threshold of 16 has no test here |
| protocol/calendar.rs, cli/allocator.rs | `Some(…)`; one more assertion | As strict |
| maintenance/open_files.rs | Only a `pub` | As strict in text. Opens of long files in it now go through slots, so it covers less of the `JustOpened` list, which the mount still uses |
| regressions 1112 | Probes with `cat`, not `stat` | As strict. The `given` and the `promise` are the same |
| regressions 6001 (open) | A `given` became a plain wait | Both promises are the same. On a starved machine it can now print "holds" with few renames, where it could not tell |
| regressions/open.txt | 15 numbers removed | Stricter: they must pass now |
| audit/sick_disk.c | Also fails `preadv2` | As strict, and needed for that |
| fuzz/calls.rs, scripts/time-mount | The new calls are added | As strict |
| scripts/bench-crowd | `--aged` misses unless purges keep pace; one timeout for metrics 2 → 60 s; the load is unpinned off tmpfs; preload stops nodes in place of `dev down` | HELD is stricter. Aged and real-disk figures are not comparable with the old script's |
| scripts/slow_disks.c | Models reads that do not wait | Judged by its header and its author's note only |

## What the reading changed

- Q5 had been reworded to allow a receipt's 4 s on top of the bound of 1.5 s. It has its bound again, and that wait is part of [2306](bugs/2306-load-alone-got-writes-refused.md).
- The limits of the two new tests in `floods.rs` were lowered after their results were seen. One went from 80% in every second to a mean of 90% and a least of 25%. The other went from 80% in every second to a mean of 50%. So they do not show the full rate throughout a flood, and 2306 says that it is missed.

## Leads of the same tester

- If a metadata node restarts while a reader is stopped, and that reader then ends, its file's room was still held 50 to 150 s later (H5). The build before this work did that too.
- The pacing of [6201](bugs/6201-a-quick-job-filled-a-small-cluster.md) counts a save only once it is granted, so concurrent saves can pass together.

## Changed after that reading

Two seeds failed in the full run, and are now expected failures of their own, with nothing else changed: [6203](bugs/6203-a-gain-of-regions-misses-a-moved-file.md) and [6204](bugs/6204-checks-keep-disks-with-one-turn-busy.md). Nobody else has read that.
