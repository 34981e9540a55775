# 3004: a coordinator that was cut from another replica set stopped all moves there

**Found by** a tester of the core.

**Showed.** The coordinator's leader lost its links to the three nodes of the second set, and kept those within its own. Moves ended as unknown for as long as the cut lasted. Their intents stopped listings, and the other region's writes.

**Cause.** A call went round a dead link only by another voter of the called group, and here all of those were out of reach.

**Fix.** If none of them is in touch, the detour takes any metadata node of the primary that is.

**Options that lost.** Handing the leadership on would help only the coordinator's calls, and needs a rule for when another node is better placed. It was not built.

**Cost.** While a whole set is down, each call to it costs one more call within the region.

**Test.** `3004-coordinator-cut-from-another-set-stops-all-moves.py`.
