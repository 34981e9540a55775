# 3063: `retire-region` across a move froze the map for good

**Found by.** A tester of the operator's tools.

**Showed.** The last step of a retirement was sent just as a move paused writes. From then on no command could change the map, and no move could begin.

**Cause.** The new registry took that step in the window of [3061](3061-a-move-undid-a-change-of-the-map.md). It then refused the new epoch's map for ever, since the region was not retired in that.

**Fix.** The fix of 3061 closes the window. And when a leader gives the registry the map that the nodes go by, it carries over the registry's retirements, as it did its revocations. By reading, that frees a cluster which 0.2.0 has left in this state.

**Cost.** None.

**Test.** `a_new_primary_confirms_no_change_of_the_old_epochs_map`, and `3063-retirement-across-a-move-freezes-the-map-for-good.py`.
