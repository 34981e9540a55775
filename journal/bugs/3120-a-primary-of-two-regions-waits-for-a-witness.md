# 3120: a restarted primary of two regions waits for a witness

**Found by.** A second reader of the tests that the fix of [2567](2567-a-restored-former-primary-confirmed-writes.md) had changed. That fix causes it.

**Showed.** With two regions, all voters of a set lose power while the other region and most of their own storage nodes are away. They come back and read, but refuse writes until one of those is back, or `admin go-alone` is run. At f470ff93 they wrote at once, as O4 promises.

**Given up.** No fix is possible beside that of 2567. Take images of the voters' machines, move the primary away, and start the images in the same isolation. The voters then have the same disks and hear the same silence as after a power cut at the moment of the images. In the one case a write that they confirm is lost, and in the other it is owed. They cannot tell which, and a loss comes before service. To ask fewer storage nodes does not help either, since any that were down during the move know no more than the voters.

**How to avoid it.** Start the storage nodes. Without most of them no file of over 1 KiB could be saved anyway.

**Now a limit.** The refusal is true and loud. Since [3124](3124-a-rollback-that-no-witness-in-reach-remembers.md), voters that have lost power wait for half of their storage nodes with any number of regions, and for reads too.

**Test.** `a_power_cut_of_all_voters_waits_for_half_of_the_storage_nodes` and `after_a_power_cut_with_no_witness_a_primary_of_two_regions_reads_and_can_go_alone` demand the wait, and each way out.
