# 6203: a gain of regions missed a file that was moved and appended to

**Open.** Found by the model test of the policies, on seed 2, once the clients' new timeouts had drawn its calls anew. It has not been tried on real processes.

**Shows.** The spreading of labels is stopped. `/0` loses its narrow policy at second 10 and gets it again at 38. At 24 the north writes `/0/d1/f58`, at 34 that replaces a linked file in `/0/d1/d4`, and at 37 the east appends to it.
The spreading then goes on, and `sync --contents` returns in every region. The file is in the east and the north, though for 14 s its place wanted all three (J2).

**Cause.** Not known. The files that are compared before it have their regions, so the gain did spread. No change to the policies came between the last run that passed and this one, so the fault is probably as old as [the gains](../policy-labels.md).

**Left to try.** See whether the west's copy only comes late, which would put the fault in `sync --contents` without a path. If it never comes, see which of the file's two records lacks the west, and what the sweep of `d4` made of its entry.

**Test.** `a_file_that_is_moved_and_appended_to_while_no_label_spreads_gets_its_regions` in `maintenance/random_policies.rs` is that seed, unchanged, and is expected to fail. Any change to the order of calls can hide it again, so a scenario of its own should come first.
