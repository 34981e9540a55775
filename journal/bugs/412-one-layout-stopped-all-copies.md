# 412: one user's false layout stopped everybody's copies

**Showed.** A layout of 16,384 spans that could never be copied filled each reply to `Chores`, and failed copies of later shards were never tried again.
A span in a volume that does not exist was neither copied nor called lost, so `sync --contents` failed for all.

**Cause.** The shards for which a reply had no room got empty lists, which the keeper took for the ends of their queues. Nothing checked a layout's volumes.

**Fix.** A reply ends with the last shard that was read, and the keeper asks again for the rest. The check of [125](125-saved-onto-disks-that-were-given-up.md)
refuses a save that names a volume without a site in its region.

**Test.** `attacks::false_layouts`, and the tests of layouts in `lab/tests/keeper/hostile_writers.rs`. The refusal alone passes all but
`a_reply_that_one_layout_fills_does_not_call_other_queues_empty`.

**Cost.** None.
