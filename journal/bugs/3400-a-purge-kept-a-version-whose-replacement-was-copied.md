# 3400: a purge kept a version whose replacement had long been in two regions

**Found by** seed 5 of `the_counts_stay_right_while_nodes_fail`, once the fix of [3280](3280-an-abort-and-a-completion-both-succeeded.md) had changed its schedule.

**Showed.** A purge of all history said that one version had to stay. That version had been replaced 15 s before, and both regions had all of its replacement.

**Cause.** A purge asks whether everything that has been appended to the replacement *by now* is in a second region. That region lags by a quarter of a second, so the first answer is always no, and the purge asks again for up to a second.
But if the replacement was also listed as a link or as a restored file, the purge took the first no for final. Nothing was lost or miscounted. `tidewater quota purge` hid the fault, since it asks again about one fixed time. A caller of the library who passed no such time was told "must stay" every time.

**Fix.** Such a version waits like any other. It still cannot be purged together with its replacement, which lives on under the other name.

**Cost.** A call whose replacement really is in one region takes a second longer to say so.

**Test.** `purging::a_purge_waits_for_word_of_a_replacement_that_has_another_name`, which fails on every seed without the fix.
