# 6050: `retire-region` lets go of a diverged region's tree

**Open.** No fix has been tried.

**Found by** a tester of the operator's tools.

**Shows.** The primary has been restored, and the west is `DIVERGED`, with confirmed files that only it lists. `retire-region west` lists nothing, needs no `--lose-files`, and says that it can be switched off (O6). A lost region's own writes go the same way, and `rejoin --export` is refused afterwards.

**Cause, by reading.** `RetireRegion::run` (`cli/src/admin/regions.rs`) asks only the regions that stay, about the primary's records.

**Fix left to try.** Refuse without `--lose-files` while a node of the region is diverged, or the region has writes that `rejoin` would list.

**Test.** `6050-retire-region-lets-go-of-a-diverged-regions-tree.py` is expected to fail.
