# 2123: a walk on full disks, an accepted move, and a lost region's purges

**Found by.** The review of f470ff93, in the documents. It has three parts.

**A region that rejoins may have purged the lost files.** A cut-off primary removed a file that only it had, and purged it after the retention and `region_grace`, while the survivors still listed it. Now a primary without its [lease](2111-the-old-primary-confirmed-writes-after-a-promotion.md) prunes nothing. That costs it no room, since it takes no writes either. With two regions this is a part of [2830](2830-no-lease-with-two-regions.md). The test is `a_primary_without_its_lease_purges_nothing`.

**A move that the old primary has accepted cannot be called off.** This cannot be mended. The new primary may have accepted it too, and be confirming writes behind a cut. The old one cannot tell that from a target that has died, so going on would make two primaries.

**A walk loses its instant when disks are over 85% full.** **Given up.** No fix loses nothing. A stopped walk keeps all that anybody removes, so on finite disks either it or the writers must fail, and it does so with a true error. A higher threshold would pass the script and only move the case, so that was not done. Keeping only the walk's own subtree would narrow it, but is a snapshot, which a user can make. `tests/bugs/walk-loses-its-instant-when-disks-are-nearly-full.py` is expected to fail.
