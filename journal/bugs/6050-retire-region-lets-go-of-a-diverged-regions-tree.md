# 6050: `retire-region` lets go of a diverged region's tree

**Found by** a tester of the operator's tools.

**Showed.** The primary has been restored, and the west is `DIVERGED`, with confirmed files that only it lists. `retire-region west` lists nothing, needs no `--lose-files`, and says that it can be switched off (O6). A lost region's own writes go the same way, and `rejoin --export` is refused afterwards.

**Cause.** `RetireRegion::run` (`cli/src/admin/regions.rs`) asks only the regions that stay, about the primary's records.

**Fix.** Without `--lose-files` it is refused while a node of the region is diverged. If a lost region answers, the command ends its history and lists its own changes with the code of `rejoin`, and is refused if there are any, or if they cannot be read.

**Cost.** After `rejoin --export`, the retirement of a region that still runs takes `--lose-files`. A region that is switched off cannot be asked, and is retired as before. For a lost one the command says that nothing was listed.

**Test.** `6050-retire-region-lets-go-of-a-diverged-regions-tree.py` and `6050-retire-region-lets-go-of-a-lost-regions-writes.py`.
