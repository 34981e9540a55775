# 512: `admin place` stopped a region's reads

**Showed.** `512-moving-shards-to-other-nodes-stops-reads.py`: the west could not read while its new nodes fetched their snapshots, nor at all if it was cut off meanwhile.

**Cause.** Clients and the tide mark went by the new sets at once, and the leaders dropped the old learners.

**Fix.** A region in the map can have *next sets*. Their nodes are learners of the groups that they will hold, and nothing else goes by them. `place` and `replace` name the next sets, wait until each new
replica has applied what the voters had half a second before, and only then make them the sets. That holds in the primary too. The consensus code is unchanged.

**Test.** The script; `simulated/regions.rs` has a cut at each of many moments around the switch; and `an_interrupted_move_can_be_called_off_or_finished`.

**Cost.** One more field in the map, on the wire and in the registry. A move takes two versions of the map, and one that is interrupted while it copies no longer ends by itself. The old sets serve meanwhile, and `status` tells of the move.

**Left.** A region that is cut off in the half second in which it hears of the switch can have a tide mark from its old nodes that none of the new ones has reached, if those lag. It then says "retry later" until the cut ends.
