# 4140: a primary of two regions that was switched on again confirmed a write before it heard of the promotion

**Found by.** A test of what `--switched-off` promises, written for [2830](2830-no-lease-with-two-regions.md).

**Showed.** East's metadata nodes are killed, west is promoted, and east is started with the network whole, 300 ms away. The first `mkdir` in east succeeded. The rejoin gives it up.

**Cause.** A restarted primary without a lease writes once the other region or half of its own storage nodes say that its epoch goes on ([2567](2567-a-restored-former-primary-confirmed-writes.md)).
The storage nodes can tell of a move, but know nothing of a promotion without their region. They are near, so they answered before the survivors did.

**Fix.** Their word counts only after the other region's first replica set has been greeted, and no node has told of a later epoch within 2 s (`is_outlived` in `metadata/src/primary_lease.rs`).

**Cost.** If the other region is away, the first write after a restart of a whole replica set waits up to 2 s longer.

**Option that lost.** Never taking the storage nodes' word while another region takes part. That needs no timeout and also covers a return during a cut, but every such restart would then need `go-alone`.

**Test.** `a_primary_of_two_regions_that_is_switched_on_again_confirms_nothing_before_it_hears_the_news`.
