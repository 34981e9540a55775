# 104: `sync --contents` counted copies that were gone

**Showed.** A region's storage nodes came back with empty disks. `sync --contents` there, and `sync --contents PATH` elsewhere, returned 0.

**Cause.** Both went only by the chores, which say that a copy was once made. So did the release of replaced versions.

**Fix.** They also ask the registry, with a confirmed read, what each region may be unable to read (`ListDoubts`): volumes that are suspect or have too few
checked disks, and files with a lost span. A region does not count for such a file. For `sync`, a disk counts only if it has been heard since the call began, because
the registry takes two seconds to miss one. `sync --contents` without a path waits until its region has no such volume.

**Test.** The script, and `lab/tests/keeper/stale_answers.rs`.

**Cost.** `sync --contents` takes up to one heartbeat, half a second, longer. Without a path it fails while any volume of the region is unreadable, even an empty one.
There is a new call, and a new field in `AreReplicated`. A replica gives up on a confirmed read after 0.8 s, and may need two round trips for it. So in a region 450 ms or more from the primary,
`sync --contents` always says "retry". At 400 ms it took 4 s. Writes and a plain `sync` still worked at 800 ms.

**Left.** Blocks that rot or vanish on disks that go on answering are found only by the scrub, a reader or `check`.

**A test that was changed.** Python's `test_a_job_waits_until_its_files_are_in_a_second_region` wanted a file to count as safe while every storage node of the only other region was paused. No node can tell that
from a region that was destroyed, so that is the answer of this bug. The test now wants a refusal then. That a copied file does not wait for an uncopied one it checks with two of the seven nodes paused.

**Two holes, since mended.** A region that lost its disks while its storage nodes were cut off from the others logged its spans as lost. `sync --contents` there returned 0, as for files that no region has.
The registry now knows which lost spans the other regions have said that they lack too, and the rest are waited for: `a_lost_span_is_waited_for_while_another_region_may_have_it`.
And a span was struck off that list once it had been read abroad, though no disk had taken it: `and_stays_lost_until_the_disks_have_taken_it`.
The registry has a new table for this, and its log and `RegionHealth` have a new field.
