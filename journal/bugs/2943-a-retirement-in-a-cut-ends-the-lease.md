# 2943: a retirement early in a cut ended the lease for good

**Found by.** A tester of the fix of 2111.

**Showed.** East retired north within its lease, with `--timeout 5s`. The other two promoted west, and east went on confirming saves.

**Cause.** The primary counted regions by its own newest map, which no grantor need have. With two it needs no lease.

**Fix.** Each node of the primary goes on counting a retired region until as many of the remaining regions as renew the lease have caught up with the retirement (`metadata/src/electorate.rs`). It is then below their tide marks, so no promotion by a majority of the old number can miss it. Until then the node's stored copy of the map shows the region as being retired yet, so a restart forgets nothing. A node that missed all this hears it from its neighbours. If too few regions remain to hear of it, `go-alone` stands for them, once and for good.

**Options that lost.** Neither was built. A fresh renewal just before the retirement is logged leaves the moment between the two. A grant that names its grantor's map proves too little, since a learner that restarts goes back to its tide mark.

**Cost.** A primary that retires its only live grantor while the third region is down stops after 30 s, until that region is back or `go-alone` is run. `retire-region` says so.

**Test.** `a_retired_region_counts_for_the_lease_until_another_has_heard_of_that`, `a_primary_that_retires_all_others_in_a_cut_needs_the_operators_word_once`, and `2943-retirement-in-a-cut-ends-the-lease.py`.
