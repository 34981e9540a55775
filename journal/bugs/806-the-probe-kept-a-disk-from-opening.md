# 806: a disk that had lost its identity file could no longer be opened

**Showed.** Such a disk should keep its blocks under a new id. It was refused as "neither empty nor one disk", which keeps its node from starting.

**Cause.** Since [502](502-a-hung-disk-was-never-given-up.md) the file `probe` stays on every disk, and it was not among the names that a disk may hold.

**Fix.** It is.

**Test.** `a_disk_that_was_probed_and_lost_its_identity_keeps_its_blocks`.

**Cost.** None.
