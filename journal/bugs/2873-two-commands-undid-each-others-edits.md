# 2873: two `admin` commands undid each other's edits of a node's file

**Found by** reading `Deployment::follow` for the cause of 2761.

**Showed.** With `admin add` held up after it had opened a node's file, `add-disk` changed that file and exited with 0. `add` then wrote the old contents back. By reading, `renew` could lose its credential likewise.

**Cause.** Each command reads a file and writes it whole, and nothing kept two apart.

**Fix.** Whatever changes nodes' files holds a `flock` on their directory. No call to the cluster is made under it.

**Options that lost.** Writing only the files that differ: it narrows the race and leaves it.

**Cost.** A command that is stopped while it writes files holds up the others.

**Tests.** `a_disk_that_is_added_while_the_files_follow_a_map_is_kept`.
