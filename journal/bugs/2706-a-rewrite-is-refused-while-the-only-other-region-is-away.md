# 2706: a rewrite in a full quota gets `EDQUOT` while the only other region is away

**Found by.** A tester of the core.

**Showed.** With two regions, nine earlier versions had reached west. 12 s into a cut, the next rewrite was told "quota exceeded". With three regions it held.

**Cause.** A version gives way only while its replacement is known to be readable in a second region, and silent disks count as unknown.

**Fix.** For a quota's purge, a region that is away counts as it was when it was last heard. The registry knows for how long each disk has been unheard, so it can tell a disk that fell silent with its region from one that had failed before. The latter stays in doubt, by the same two seconds as at any other time.
The region's tide mark stands still too, so each version is now judged by itself, and a replacement that has ended is judged by what it had at its end.

That risks no data. If the region loses its disks during the cut, it loses the old version as well. It does not hear of the purge before the cut ends, and the blocks stay for `region_grace`. Retention does not go by this rule, since it has no reason to hurry.

**Cost.** None. A version whose replacement was written during the cut still cannot give way, as W4 demands. Nor can any if the registry's node has restarted during the cut, since it has then heard nothing of those disks. The write then truly does not fit: quotas.md lets a version go only once its replacement is known to be in a second region.

**Test.** `2706-rewrite-in-a-full-quota-gets-edquot-while-a-region-is-away.py`, `purging::versions_give_way_while_the_region_that_has_their_replacements_is_away` and `but_not_if_its_disks_had_failed_before_it_went_away`.
