# 522: a cut-off region with one metadata node dead and another rebooted answers no read

**Showed.** `522-cut-off-region-stops-reading-after-a-reboot.py`: in a cut, A dies and B reboots. B and C say "retry".

**A failed attempt.** Storage nodes now [store the mark before a write is answered](881-the-last-second-of-a-region.md). So we let B take its mark from C and half of the storage nodes. In the first of the runs below, the region then denied a saved file.

**Why no witness can do.** Compare two runs from a moment *t*.

1. C and the storage nodes go down at *t*. A and B are a majority, so they answer a write (P6). Then the region is cut off, A dies, B reboots with its disk of *t*, and C and the storage nodes return.
2. The region is cut off at *t*, A dies, and B loses power. C and the storage nodes go down and return as in the first run, and B returns with its own disk.

All who run have the same disks and marks in both, and hear the same. If they read in the second run, one old disk gives a wrong answer in the first, which P6 forbids. The same goes if C and the storage nodes keep running, and are only cut off from the rest
in the first run. So that is the script's case.

A fix must therefore keep A and B from answering while C and the storage nodes are away. That would trade this wait, which takes a cut, a death and a reboot, for one that takes less and does not exist today. It would also rest the answer on storage disks,
which [cannot prove themselves](520-a-suspended-voter-cannot-stand-in.md). A set of five has no such wait after one death and one reboot.

## What ends the wait

With durable marks the first run needs B to be restored whole, mark and all. That stays possible by default, so three nodes still wait, and no answer is wrong. Five nodes do not wait, and nor do three once the operator
has said `--trust-marks true` ([marks-in-other-regions.md](../marks-in-other-regions.md)).

**Tests.** `beside_a_dead_node_it_reads_if_most_have_not_rebooted_or_marks_are_trusted` has each case, the waits too, and `by_default_an_old_image_beside_a_dead_node_does_not_read_even_if_it_was_made_under_trust` is the
first run. The script, which expected three nodes to read, now has five, and also requires the wait that remains.
