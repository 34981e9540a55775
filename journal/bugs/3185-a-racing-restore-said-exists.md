# 3185: a restore that raced a removal said "exists"

**Found by.** Seed 277 of the simulator, once its driver called the command's `restore` again. It came with the fix that lets `restore` look in removed directories.

**Showed.** `restore` of a file got "exists", which it never owes, since it replaces (E3). In the cut-down test, two restores both brought back one version (P2).

**Cause.** It found no version in the present directory, and went on to the former ones. Their history includes the present one, from which the file had been removed by then. So it restored that version in several steps, which other clients' calls came between.

**Fix.** The second look takes only versions that had gone before the first.

**Cost.** None.

**Tests.** That seed, and `a_restore_that_has_found_nothing_does_not_take_what_another_has_restored_since`.
