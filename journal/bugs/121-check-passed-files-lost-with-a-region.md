# 121: `check` passed files that were lost with a region

**Showed.** After `retire-region --lose-files`, `check --contents` found nothing wrong with a listed file whose bytes were nowhere.

**Cause.** Each region skipped what it had yet to copy, and left that to the region that wrote it.

**Fix.** A record that is not here names the regions that should have it. If none of them is still in the cluster, its blocks are looked for here, and so reported.

**Test.** The script.

**Cost.** The reply to `Inspect` has a new field.
