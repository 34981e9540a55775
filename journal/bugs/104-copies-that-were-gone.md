# 104: `sync --contents` counted copies that were gone

**Showed.** A region's storage nodes came back with empty disks. `sync --contents` there, and `sync --contents PATH` elsewhere, returned 0.

**Cause.** Both went only by the chores, which say that a copy was once made. So did the release of replaced versions.

**Fix.** They also ask the registry, with a confirmed read, what each region may be unable to read (`ListDoubts`): volumes that are suspect or have too few
checked disks, and files with a lost span. A region does not count for such a file. For `sync`, a disk counts only if it has been heard since the call began, because
the registry takes two seconds to miss one. `sync --contents` without a path waits until its region has no such volume.

**Test.** The script, and `lab/tests/keeper/stale_answers.rs`.

**Cost.** `sync --contents` takes up to one heartbeat, half a second, longer. Without a path it fails while any volume of the region is unreadable, even an empty one.
There is a new call, and a new field in `AreReplicated`.

**Left.** Blocks that rot or vanish on disks that go on answering are found only by the scrub, a reader or `check`.

**A test that was changed.** Python's `test_a_job_waits_until_its_files_are_in_a_second_region` wanted a file to count as safe while every storage node of the only other region was paused. No node can tell that
from a region that was destroyed, so that is the answer of this bug. The test now wants a refusal then. That a copied file does not wait for an uncopied one it checks with two of the seven nodes paused.
