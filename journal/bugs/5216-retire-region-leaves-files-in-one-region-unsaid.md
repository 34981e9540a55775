# 5216: `retire-region` leaves files in one region, and says nothing

**Open.** No fix has been tried.

**Found by** the review of b8b6e82a, in the page of [4610](4610-versions-waited-for-a-retired-region.md).

**Shows.** A policy names the north, which retires. Its files go from two regions to one, and the command says only that the north can be switched off (O6).

**Cause, by reading.** The command asks only whether each file is whole in one other region (`cli/src/admin/regions.rs`).

**Fix left to try.** List the policies that name the region, and refuse while one would be left with no second region.

**Test.** `5216-retire-region-leaves-files-in-one-region-unsaid.py` is expected to fail.
