# 2764: `lost-files` looked back only 64 saves

**Found by** a tester of the operator's tools.

**Showed.** After 70 uncopied replacements, LAST READABLE was "-", though `cat --at` read the kept version.

**Cause.** The search had a bound, and gave the same answer at the bound as at the end of the history.

**Fix.** The bound is gone. Each step goes back in time, so the search ends. A version with a lost append is now known as lost from its extents, and costs no read that must time out.

**Options that lost.** Saying "unknown" at the bound: true, but the version is promised.

**Cost.** One lookup for each lost version.

**Tests.** `2764-lost-files-misses-the-last-version-after-64-saves.py`.
