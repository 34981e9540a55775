# 2706: a rewrite in a full quota gets `EDQUOT` while the only other region is away

**Found by.** A tester of the core.

**Showed.** With two regions, nine earlier versions had reached west. 12 s into a cut, the next rewrite was told "quota exceeded". With three regions it held.

**Cause.** A version gives way only while its replacement is known to be readable in a second region, and silent disks count as unknown.

**Open, and nothing was built.** We could believe what a silent region last said. But if it had lost some disks just before the cut, the purge would then take the last version that would outlast the primary, against H3. Data comes before service. A fix needs the registry to remember which volumes were sound when a region fell silent.

**Test.** `rewrite-in-a-full-quota-gets-edquot-while-a-region-is-away.py`.
