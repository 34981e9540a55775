# A killed writer leaves half a private file (open)

**Found by** the review of f470ff93.

**How it shows.** A program locks one file, writes half of another, unlocks, and is killed. The name holds that half.

**Why no fix.** The next holder is owed what was written under the lock, so it is saved before the unlock returns. A program whose lock has nothing to do with that file makes the very same calls, and its death comes later.
To undo the save then would lose an update that another has made under the lock.

**The parts that have ended.** An `io_uring`'s direct descriptor is refused ([4001](4001-a-direct-descriptors-close-came-before-the-save.md)), and the death of a mapper without a descriptor is noticed ([4161](4161-a-killed-mapper-without-a-descriptor-left-half-a-file.md)).

**Test.** `1935-killed-writer-leaves-half-a-private-file.py`, an expected failure.
