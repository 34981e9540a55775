# 825: one bad bit in a table's index cost a node every group

**Showed.** [107](107-one-bad-block-cost-every-group.md) left this. A store with a bad bit in one table's index, filter or trailer did not open, so nothing was salvaged. By reading, one such bit on each voter took the tree away.

**Cause.** fjall reads those parts of every table as it opens.

**Fix.** They only repeat what the table's data blocks say, and each of those has a checksum. So the successor of a store that does not open gets such a table written anew, and shares the others with the old store,
which is set aside unchanged (`store/src/disk/rebuild.rs`). The data counts as whole only if its blocks lead up to the head of the index.

**Test.** `a_flipped_bit_behind_the_data_of_a_table_costs_nothing`, and a power cut before every sync in `a_store_that_does_not_open_keeps_all_though_its_rebuilding_is_cut_short`.

**Cost.** None.

**Left.** Damage to a manifest, to fjall's catalog or to the 33 bytes of an index's head still costs the node its store. That is a lost disk, which P1 allows for a minority.
