# 2419: `sync --contents` gave up on a large file that was being copied

**Found by** the review of f470ff93.

**Showed.** It exited with 75 while hundreds of MiB of the file arrived.

**Cause.** Only a whole file counted as progress.

**Fix.** Before either kind of `sync --contents` gives up, it asks the storage nodes when they last brought a span of a file that is older than the sync. The first attempt at a span counts while it lasts (`maintenance/src/arrivals.rs`). A sync that has seen such progress waits at least 15 s for more, since a copy rests for up to 10 s after a setback.

**Options that lost.** Counting only spans that have arrived was built first, and the script still failed: a dozen spans share a slow link, and none ends for seconds. The region's used bytes, or all copied bytes, would let other writers keep a hopeless sync waiting for ever.

**Cost.** One call to each storage node for each timeout. A sync that fails may take up to 1.5 s longer, or until an attempt that is under way has failed.

**It came back.** The script failed in two runs of four, once after 435 MiB had arrived. Its sources run for 3 ms in 900, so the registry takes them for silent now and then, and all reads are dropped. In two logged runs 159 attempts at spans failed, and in a third the stored bytes stood still for up to 12 s. There were three causes.

- After such a break every span is at its second attempt, which did not count until it had ended. A later attempt now counts once its bytes move, eight times at most, and not after one that was read and could not be stored.
- The wait begins with a plain `sync`, which had only the timeout. On a busy machine, beside the copying, that once took over 30 s. It too now goes on while bytes arrive.
- The script blamed a wait for all that had arrived since its start. A copy that arrives and then stands still may rightly be given up. The script now samples the disks, and judges each wait by what arrived just before its end. The slowing ends after a minute, and a wait must then succeed.

We did not catch a failing run with logs, so we do not know which of these each failure had.

**Tests.** `2419-sync-contents-gives-up-on-a-large-file-that-is-being-copied.py`; `later_files_are_no_progress`; `a_repeated_attempt_is_progress_while_its_bytes_move_but_not_for_ever`.
