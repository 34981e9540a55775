# 825: one bad bit in a table's index cost a node every group

**Showed.** [107](107-one-bad-block-cost-every-group.md) left this. A store with a bad bit in one table's index, filter or trailer did not open, so nothing was salvaged. By reading, one such bit on each voter took the tree away.

**Cause.** fjall reads those parts of every table as it opens.

**Fix.** They only repeat what the table's data blocks say, and each of those has a checksum. So the successor of a store that does not open gets such a table written anew, and shares the others with the old store,
which is set aside unchanged (`store/src/disk/rebuild.rs`). The data counts as whole only if its blocks lead up to the head of the index.

**Test.** `a_flipped_bit_behind_the_data_of_a_table_costs_nothing`, and a power cut before every sync in `a_store_that_does_not_open_keeps_all_though_its_rebuilding_is_cut_short`.

**Cost.** None.

**Holes, found later** by damaging each file of a small store in turn, at thousands of places. None gave a wrong key or deleted a table, but three cost more than they had to:

- fjall's catalog and its file `version` cost the whole store. They are the same in every store, so the successor now gets new ones.
- So did a flipped bit in `current`, which names the manifest. It is now mended if two of its three fields fit a manifest (`store/src/disk/manifest.rs`).
- A flipped bit in a table's count of sections had fjall ask for up to 171 GB, which ended the process at every start. The count is now checked first, which costs a start two small reads of each table.

The tests are `damage_to_the_catalog_or_the_version_costs_nothing` and the two after it.

**Left.** Damage to the manifest, to all of `current`, to the 33 bytes of an index's head, or to both the data and the index of one table still costs the node its store. That is a lost disk, which P1 allows for a minority.
