# Keeping a region's tide mark through a reboot

**Problem.** A region that is cut off must go on reading after a power cut (P5), and must not show an older tree if its disks were rolled back meanwhile (P6). The tide mark lived in `/dev/shm`, so after a reboot
nothing on a metadata machine told the two apart. We had made the storage nodes tell: a write from that region was answered only once most of *all* its storage nodes had synced the mark
([881](bugs/881-the-last-second-of-a-region.md)). So the work of a write grew with the number of storage nodes, a reboot waited for half of them ([885](bugs/885-a-reboot-waits-for-storage-nodes.md)), and
it still failed where they were down ([886](bugs/886-a-rollback-without-witnesses.md)).

**Decision.** Each metadata node syncs the tide mark on the device of its high-water mark. A write is answered once most of each set have. Storage nodes store the mark every 5 s, and nothing waits for them.

## The argument

A node *covers* a time *t* if its data disk has *t*, it has synced a mark of at least *t*, and all who read under its lease know that mark. A write at *t* is answered once most of every set cover it. Call those nodes *Q*.

A rebooted node first asks the primary for the time, and has no mark until the region has reached that. If the primary is silent for 2 s, it needs most of every set, and one of these:

1. **Most of a set know a mark**: they have not rebooted, or have found it again. One of them is in *Q*, and memory is never rolled back.
2. **All of a set are heard, each with a stored mark that fits its log.** Most of them are in *Q*. Unless all of those were restored whole, one has stored a mark of at least *t*.
3. **All of every set are heard.** A node whose stored mark is missing or old then counts if its data disk is sound. Each set has a node of *Q* with a current mark or a current disk.
   So either a mark of *t* is heard, or each set has a replica at *t*, and the node reads at the latest time that one replica of each set has.
4. **Marks are trusted, and most of a set are heard with marks that fit their logs.** One is in *Q*, and by the operator's word it was not restored whole.
   The newest setting among those heard counts, since an image that was made while marks were trusted still says so.

It then reads no earlier than any stored mark that it has heard of. If no replica of some set has reached that mark, it reads nothing. `vouch` overrides the count and that refusal.

So by default a write stays visible, or the answer is "retry", while only a minority of each set loses both its data and its mark. Any number may lose one of the two.

**What defeats it.** All of *Q* in a set restored from images of whole machines. The storage nodes catch that if one is in reach and the write was 6 s old at their last stop. They are asked for as long as the primary is silent,
so one that boots late ends the reads then. A node without a `mark_dir` syncs the mark on its data disk, where an old disk is an old machine. For such a cluster this is weaker than before, by those 6 s.

**What still waits.** With one node down, a set of three after any reboot, and a set of five after a power cut. To read there would be wrong if the rebooted node had been restored whole.

## The attack

`no_mix_of_old_disks_old_marks_and_old_machines_hides_a_write` writes while a minority lags, and cuts the region off and its power at once. Each node then returns intact, never, with old or no data, with an old mark or none,
empty, or as an old image. It has no storage nodes, and runs one and two sets of three and one of five, with and without trust. `what_a_cut_off_set_reads_after_a_power_cut` in `tide/mark.rs` is the table of cases.

Over 2,100 runs no write was denied. With the nodes that had returned, 692 read and 1,408 said "retry". To see whether the attack bites, we broke five rules in turn. It caught four within the 180 runs that CI makes:
trust without the operator's word, ignoring stored marks, one set's disks speaking for the region, and ignoring a lost mark. It missed the most basic, an answer that does not wait for the sync, and so did every other test:
the mark of a moment earlier is nearly always ahead of an old disk anyway. `a_write_is_answered_only_once_most_of_every_set_have_synced_a_mark_that_covers_it` now looks at the marks themselves.

## Figures

40 runs of `tidewater mkdir` in turn from the west of a dev cluster on tmpfs, with a round trip of 60 ms. Syncs were counted by `strace`, less the idle rate. Before is the release build of `06cc586`, and after is an
optimised development build. The machine's load was 100 to 250 on 32 cores, so the times are rough, and they include the command's start.

| | Before | After |
|---|---|---|
| syncs of 4 storage nodes for each `mkdir` | 7.6 | 0.3 and 0.0 |
| of 12 storage nodes | 22.3 | 0.0 |
| syncs a second of an idle storage node | 2.9 | 0.9 to 1.5 |
| syncs of 3 metadata nodes for each `mkdir` | 84 and 78 | 194 and 154 |
| median ms, 12 storage nodes, three runs in turns | 157, 177, 141 | 158, 167, 142 |
| the same with 4, and 20 ms added to each of their syncs | 212, 165, 168 | 124, 122, 116 |
| slowest tenth of those | 258, 220, 198 | 134, 146, 133 |

So nothing is gained in time where a sync is free. The metadata nodes pay: their syncs have doubled. About 68 of those for each `mkdir` are of the tide mark, and the log's durable mark adds others. They are not per write. The mark keeps
moving for a while after one, and a node has one such sync under way at a time: about 100 a second here while writes went on, and 8 when idle. To sync only when an answer waits would save most of that at low rates, and add a round of gossip. We did not try it.

## Options, and wrong guesses

- *Sync the mark, and only then tell anyone of it.* That is two syncs in a row with several sets, since most nodes hear the mark from a hub. And a node with a slow device would hold every write for the 500 ms of a lease.
  The mark is gossiped at once, and only what a node reports as covered waits for its sync. Not built, so not measured.
- *Start from the stored mark, as a restarted process does, if marks are trusted.* A stored mark outlasts a rebuild of the region. After the primary was restored from a backup it would be from a time that was given up, and
  the region would wait for that time to come round again. So a stored mark is only a witness, and the primary's time caps it.
- *Read at the latest time that any replica of each set has.* It needs no count of missing nodes, but then only one replica can serve, and its death ends reads. It is used only where a node has lost its mark.
- *One whole set is enough.* Our first rule let a node without its mark speak by its disk for the whole region. But a disk speaks only for its own set, and another set may have lost the write: hence case 3. We found that on paper.
- *The majority that has the data and the majority that has the mark may differ.* They did before, and then one old disk and one old mark are enough. They are now the same nodes.
