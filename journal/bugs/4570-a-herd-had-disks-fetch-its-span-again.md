# 4570: a herd had each disk fetch its span again

**Found by** logging each block that a node asked for during `scripts/bench-link herd`. Up to five nodes that were no couriers read one span from abroad.

**Cause.** A reader whom lenders have served reports the blocks that the disks lack, since it did get its bytes. The disk's node tries to rebuild its block, which fails while the courier is still storing.
It then asked whether the block was there, and took "yes" to mean "there, so damaged". A block that had arrived meanwhile was mended from abroad, at the price of its whole span.

**Fix.** Before it goes abroad, the node checks the block on the device, as the scrub does. A sound one ends the mend.

**Test.** `a_block_that_arrives_after_it_was_reported_missing_is_not_mended_from_abroad`. Without the fix the span crossed five times, in each of its three seeds.
