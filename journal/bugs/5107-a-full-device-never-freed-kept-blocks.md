# 5107: a full device that keeps erased blocks never freed room

**Found by** the review of b8b6e82a.

**Showed.** Repair filled the devices of a region with `keep_erased`. All files were removed, and the room never came back.

**Cause.** A packed block is kept by copying it, and is erased only after that. Without room for the copy nothing was erased.

**Fix.** A block that cannot be copied for lack of room is *held*: it stays where it lies, leaves the listings, counts as kept, and is removed when its time is up (`held.rs`). A write or a confirmation of it makes it an ordinary block again. The disk's uptime now advances by a rename, which needs no new inode.

**Options that lost**, by reading. A reserve file is taken by repair, or by another program, as soon as it is given up. A hard link of the segment shares its table, so the live store could not clear a slot. A new state of a slot would be durable, but is a new disk format for a rare case.

**Cost.** Holding is not stored. If the node restarts meanwhile, the block is an orphan until the scrub meets it, and is then kept anew. That is late, and never early.

**Test.** `storage/5107-*.py`, and `a_full_device_keeps_erased_blocks_in_their_places_and_frees_them_in_time`.
