# A rewrite in a quota was refused beside an open log

**Found by** a tester of the clients.

**How it showed.** A job rewrote a checkpoint of 1 MB below a quota of 2.5 MB. While its log had an unsaved line, the third checkpoint and all later ones got `EDQUOT`.

**Cause.** [The fix of 1919](1919-edquot-only-at-the-close.md) had the mount keep its own model of quotas: which ones each directory is under, and a sum for each. It asked for that sum as if it were one nameless file in the quota's top directory, to which no earlier version further down gives way. The same model caused [2608](2608-anothers-open-file-took-the-room.md) and [2744](2744-a-directory-was-refused-by-a-quota-that-it-had-left.md).

**Fix.** The mount knows no quotas. It asks about its own file, as the save will. Only if the sum of the user's other drafts does not fit in what is then left does it ask again, with a list of those: directory, version and amount. The node finds their quotas as they are now (`quotas/forecast.rs`). The last earlier version of each listed file counts as room, but for no more than that file's own bytes, since a save purges only what it needs.

**Options that lost.** Neither was built. Naming the writer's own file in the old question would still refuse two checkpoints that are rewritten side by side. Counting the others' earlier versions in full would let a rewrite of a few bytes promise its whole predecessor to other files.

**Cost.** In a tight quota, a second question, for which the node reads the quotas of each listed directory. While any metadata node is of 0.2.0, each file is judged alone.

**Test.** `2730-rewrite-in-a-quota-is-refused-beside-an-open-log.py`, and `2623-room-that-one-file-was-promised-is-promised-to-another.py` for both options that lost.
