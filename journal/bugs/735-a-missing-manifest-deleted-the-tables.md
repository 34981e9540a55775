# 735: a store that lacked one small file lost all its tables

**Showed.** Found by reading fjall. Without a keyspace's file `current`, the store opened empty, and nothing was set aside.

**Cause.** fjall takes that for a creation that was cut short, and deletes the keyspace's directory.

**Fix.** A store with any table or journal entry must have both manifests and `version`. Otherwise it is set aside before fjall sees it. If only the catalog or `version` is
missing, its successor [keeps every key](825-a-bad-index-cost-the-whole-store.md).

**Test.** `the_tables_of_a_store_that_lacks_a_small_file_are_set_aside_and_not_deleted`.

**Cost.** None.
