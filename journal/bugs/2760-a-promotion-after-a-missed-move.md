# 2760: after a region that had missed a move was promoted, both primaries went on

**Found by.** A tester of the change of primary.

**Showed.** West was away during `move-primary north`, and was then promoted without the others. With the network whole again, both confirmed a create of one name. `rejoin` said that north had been promoted too.

**Cause.** Both sides were in epoch 1. A node dropped any record that did not go on from its own, and a primary yielded only to one that had given it up.

**Fix.** Moves give way to a record in which the node's region was lost. The new primary already asks the lost regions for their maps, and now tells those that have come as far without giving it up. Before `rejoin` lets such a region in, the primary hands on to itself until its epoch is the later one. The logs are then cut as after any promotion, since that goes by terms, and a promotion's are above those of all moves.

**Options that lost.** Letting the region enter an epoch of the same number. Its clients and storage nodes would have kept their own map, whose version can be the higher. It was not built.

**Cost.** Such a rejoin pauses writes as a move does, once for each move that was missed.

**Test.** `a_region_that_has_missed_moves_is_promoted_and_the_others_rejoin`, and `tests/regressions/regions/2760-promotion-that-missed-a-move-leaves-two-primaries.py`.
