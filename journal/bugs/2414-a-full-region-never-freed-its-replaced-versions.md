# 2414: a full region never freed its replaced versions

**Found by.** The review of f470ff93.

**Showed.** West was full of versions whose retention had ended. A minute later it had not copied their small replacements, and refused every save.

**Cause.** An old version waits for its replacement to be in two regions, and a full disk takes no copy.

**Fix.** One storage node of a region with a disk over three quarters full asks the shards for their held versions (`maintenance/src/replacements.rs`). It copies a replacement into the slack that is kept for repair, if that frees at least as much as it takes. The smallest go first, one at a time.

**Options that lost.** Neither was built. Letting every copy use the slack would fill it with files that release nothing. Erasing the full region's old copy first would leave the file in one region.

**Cost.** A replacement that is larger than its old version, or than half of the region's free room, still waits until files are removed or disks are added. That breaks no promise. The old version is kept because H3 demands it. A larger replacement would leave the region fuller than it is, and one that does not fit beside the old version could come only after the region's one copy of the file had been erased. So the region really has no room, and says so.

**Test.** `2414-full-region-never-frees-its-replaced-versions.py`.
