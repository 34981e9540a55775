# 524: a store took no more writes after a slow compaction

**Showed.** A voter that refilled while its compactions were slow went idle for good, in about one run of five.

**Cause.** fjall halts writers at 30 runs in its first level, but starts compactions only after a flush. By reading, it also halts them while four memtables wait, even if its workers have died of an error.

**Fix.** A writer never gets that far (`store/src/disk/compactor.rs`). With more than 14 runs, or two memtables waiting, it waits outside fjall, where it hears of a worker's error. Since 523 the store has its own threads to compact, which look for work until there is none.

**Test.** `a_write_goes_through_when_the_first_level_is_full_and_no_compaction_is_due`, and `524-store-stops-for-good-after-a-slow-compaction.py`.

**Cost.** Writers wait for flushes and compactions somewhat earlier. That was not measured.
