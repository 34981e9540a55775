# 820: `restore` of a directory left out what had been pruned, and exited with 0

**Showed.** An `rm -r` took 20 s for two files. Once the retention of the first had ended, `restore` brought back only the second and said nothing.

**Cause.** A directory is removed last, so it outlasts its entries, and nothing showed that any were missing.

**Fix.** Pruning an entry of a removed directory notes that with the directory. If the removal took that entry, `restore` brings back the rest and then fails with "restored only in part". To refuse would lose the rest too.

**Test.** `restored_directories::a_restore_says_so_if_part_of_the_removal_has_been_pruned_and_only_then`.

**Cost.** Pruning reads one more row for each removed version. Wire and store: the note, and `No::PartlyPruned`.

**Limit.** What an earlier run removed, and was pruned while the directory still existed, is not missed. A single run that lasts for longer than the retention is reported as partial if its shard pruned anything from that time.
