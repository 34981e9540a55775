# A region that is away

## The problem

Shards pruned history only below every region's tide mark. So while one region was cut off, no removed file gave up its
room anywhere, and shortening `retention` on a full cluster did nothing. An audit reported this from real processes. In
the simulator, east still had every block 120 s after all files had been removed, with a retention of 1 s. The region's
queue of [chores](chores.md) grew without limit too, and no region could leave the cluster.

## What was chosen

**There is no state called "away".** History is kept for the retention period behind the oldest mark, but never from before `region_grace` ago. A
flag in the map would need someone to set and clear it, and a node that has just started, and has heard no mark, would set
it wrongly. With a bound, a mark that is unknown simply counts as the whole grace. One case needs care: while a replica
set of the primary is down, every mark stands still. So a node prunes past a mark only after every set has answered it.

**The region protects its own cut.** A region that returns, or that has lost one of its sets, applies purges on some
shards while its mark still lists those files. Three things could act on that, and each now waits for the mark:

- an erase chore, which carries the time of its purge;
- a fence, which a sweep gets for any id without a record, a purged one too;
- the answer "no such file" for a record or a tail that is gone.

With any one of the three removed, `absent_regions::a_region_erases_nothing_that_it_lists_at_its_own_mark` fails. A page of
chores ends at the first erasure that must wait, so copies behind it wait too. The region cannot list those files yet.

**Copy chores stay, and erase chores expire.** The first plan was to drop the whole queue, and have the region rebuild it
from the records on its return. That needs a note in each record of who has the file, so a second write of the record for
every copy, and a scan of all records. But a purge drops its file's copy chore, so there is never more than one for each
record, and they are exactly the list that the scan would rebuild. Only erasures grow without limit. They are dropped
after `region_grace`, and the region's storage nodes then sweep their disks once. A sweep spares files that are young
enough to be open, so an erasure is also kept for `abandon_after`. Without that, a short grace would have left the
returning region full for a day.

Raft logs needed nothing from the grace: they are cut past a learner that is too far behind, which then gets a snapshot.
A snapshot replaces only metadata, and a block is erased only on the primary's word, so the region keeps its own writes.

**Retiring takes two changes of the map.** After the first, the primary refuses the region's writes, and the others copy
what only it has. The command then visits every block of the others, since a region that is leaving may hold the only
good copy of a file that was written elsewhere. The second change removes its nodes. The region keeps its place in the
list, because layouts name their origin by position. Its sites stay in the registry, so nothing ever tells its disks to
erase, and its nodes ignore the map that retires them.

## Measured

Three regions on one 32-core machine, with a load average of 80 to 120 from other work. The main job at 20,000 calls a
second in east, and a loop in each region that replaced files of 300 kB. Retention 3 s, grace 10 s. One run.

| | east's disks | west's disks |
|---|---|---|
| west is cut off | 82 MB | 77 MB |
| after 15 s | 133 MB | |
| after 43 s | 154 MB | 213 MB, with the blocks of refused writes |
| the load has ended | 86 MB | 86 MB |

West had caught up, with contents, 6 s after the cut ended. Retiring north under the same load took 8 s. There was no
wrong answer and no error, and `check --contents` found nothing.

## A wrong guess

The first version refused writes only from nodes that the map showed as retiring, and trusted a retired region to notice
that the primary no longer answered it. That takes 1.5 s. In the first run under load a save got in during that time. The
command's second look, after the retirement, reported the file. The primary now refuses nodes that have left the map.
