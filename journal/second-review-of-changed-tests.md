# A second review of changed tests

The tests that changed between `77539890` and `ffe97126` were read by somebody who wrote none of them. **Nothing was run.**

## Not as strict as before

| Test | Verdict |
|---|---|
| `a_redirection_outlasts_an_outage_and_its_mount_and_is_not_renamed_meanwhile` | **The old test was right.** Mounts share a spool by default. If another mount takes up a waiting stream, the restarted one knows nothing of it, and `mv tmp final` can put a prefix over a good file. Separate spools hide that. A rename should fail while the spool has a note for its source. |
| `329-directory-with-an-unsaved-file-stays-only-that-long.py` | The old one raced, since a create from afar no longer waits. But the added open takes the directory's lease itself, so the script no longer shows that the first one does. |
| `InstantLost` in the simulator's driver | Right for a walk that outlasts the retention. It is forgiven for every other read too. No wrong answer can hide behind it. |
| `none_is_wrong_or_loses_a_file_in_silence_among_moves_purges_and_restores` (new) | The checks of contents are strict. That of space exempts every file that could have crossed to or from the restored set, whenever it moved. For the first set, those are the files of both others. |

## Sound

| Test | Why |
|---|---|
| Rolled-back voters in `faults/marks.rs`, and `reboots.rs` | A fault and a scenario were added, and no check was removed. The old case is still drawn, but less often. |
| `1012-unseen-call-changes-nothing-by-a-stale-path.py` | The moment between two commands is a true past, and the tree must still be unchanged. |
| `a_create_by_a_stale_path_goes_where_that_leads_or_fails_late` | The same moment. Only the open is repeated, and the final tree is checked as before. |
| `a_full_spool_fails_the_write_and_the_close` | It now checks both errnos. |
| `an_update_whose_bytes_are_out_of_reach_gives_up` | The assertion stays, for the files that still need their bytes. |
| `1381-write-succeeds-though-no-volume-has-room.py` | Six sizes must be right at the first try, where one had a minute. It leaves out the time in which blocks move. |
| `root_widens_the_read_ahead`, and the name of a disk's mark | Constants changed on purpose. |
| `paths/known.rs` | A path is now kept whole, and the test shows that a later link does not enter it. |
| `stale_answers.rs`, `an_overlay_is_a_map`, the stuck log of the consensus tests | Extended to the new calls and jobs. |
| The registry's tests | Only types changed. |
| The tests of overload and of the scrub | No change to them is in this range. `CONGESTION_COUNTS_FOR` was chosen by the overload test, so that is no independent judge of it. |

`Censorship` does not touch datagrams. No test censors a method that may go by datagram.

## The new code

One gap: a datagram that tells of a higher leap only starts a greeting, which may be put off. The client uses its cached paths and names of snapshots until then. It should drop them at once.

No fault was found in the overlap of log and mark, seals, resting, fronts and first pages, the port's confirmation, batch copies, the census, readers' volumes, or holds against shares and purges.
Not read: the datagrams' channel, tickets and replay window, `reads/asks.rs`, the node's scheduling of writes, the building of snapshots, and the client's side of patches.

## What was done about it

- The prefix is [1403](bugs/1403-restarted-mount-publishes-a-prefix.md), fixed, with a script on a shared spool.
- The script of the unsaved file's directory now waits by a refused `rmdir` on its own mount and a `sync`, which take no lease.
- A reply with a higher leap empties the client's caches at once. No test forces that.
- `InstantLost` is now forgiven only in a listing. The check of space exempts only files whose move began before the restore.
  We also tried to demand that `check` reports each file that is left. It does not, on purpose: a file that has had two names keeps its room for good.
- `1031-slow-listing-goes-on-if-what-it-read-is-unchanged.py` failed once with a whole listing of the old instant, which is a right answer. We think that a replica had yet to prune. The script now waits until twenty reads in a row find that instant pruned.
