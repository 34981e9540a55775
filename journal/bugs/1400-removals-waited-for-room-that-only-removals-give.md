# 1400: removals waited for room that only removals give

**Showed.** The test of [1306](1306-full-metadata-disks-stopped-every-voter.md) failed once, at a load of 200: `rm -r` got "no space left" with 128 MiB of each 256 MiB disk free.

**Cause.** The logs show that all three voters were on the last third of the reserve two seconds *before* the first removal, and less than a second after they had begun to refuse growth. The test takes 8 MiB of the 21 between the two levels.
The rest was probably memtables: a flushed byte counts twice, once as used and once as room to compact it. There removals waited for earlier ones to give room back. There were none, so it would have stayed so for good. Any stray file can do the same.

**Fix.** After 5 s on the last third, a node lets a bounded number of removals through: one for each 16 KiB that its disk has free, and at most 16,384. It grants as many again whenever its store has shrunk.
And with a retention of a minute or less, a removal is told "busy" for two minutes before it is told "no space", since room is then on its way.

**Not chosen,** by reasoning and not by measurement.

- *Wait longer,* the first guess. Nothing was on its way.
- *A larger reserve.* It hides the burst, and not the stray file.
- *Let removals trickle without a bound.* With a long retention they would eat the room that the compaction needs afterwards.

**Test.** `removals_go_on_when_the_disks_were_filled_past_the_reserve_before_the_first`, and a table test of the allowance.

**Left.** If one allowance frees too little for a compaction to shrink the store, there is no second, and the disks must be enlarged. That is likely with a store above 512 MiB, whose last third is however gigabytes away from its first.
