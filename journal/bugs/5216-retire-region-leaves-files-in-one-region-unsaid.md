# 5216: `retire-region` leaves files in one region, and says nothing

**Found by** the review of b8b6e82a, in the page of [4610](4610-versions-waited-for-a-retired-region.md).

**Showed.** A policy names the north, which retires. Its files go from two regions to one, and the command says only that the north can be switched off (O6).

**Cause.** The command asks only whether each file is whole in one other region (`cli/src/admin/regions.rs`).

**Fix.** The command names each directory whose policy has that region, and fewer than two of those that stay.

**Option that lost.** To refuse. The region is often dead, so the second copy is gone already. And the only way on would be `--lose-files`, which gives up far more. A policy can be widened after the retirement just as well.

**Cost.** One listing of the policies.

**Test.** `5216-retire-region-leaves-files-in-one-region-unsaid.py`.
