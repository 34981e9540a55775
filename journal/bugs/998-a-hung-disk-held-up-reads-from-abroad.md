# 998: one disk that hung held up reads of files from another region

**Showed.** In the simulator, a read of a file that was not yet copied took 15 s, or ended in "retry later", while one disk of the reader's region hung.

**Cause.** The reader first tries the local disks, and so does the courier. Each waited for the last of them. A disk is taken for hung only [after 20 s](502-a-hung-disk-was-never-given-up.md).

**Fix.** If one disk lacks its block, the reader waits 2 s for those that are late, and then asks the courier. If that fails, its next round waits as long as before.
Once a reader has waited 2 s for a courier, that takes the disks that have not answered for dead. The copy is not done until they have their blocks.

**Test.** `a_reader_gets_files_from_abroad_while_a_disk_of_its_region_hangs`.

**Cost.** Such a read still takes up to 4 s. A span can cross the link twice if a disk is that slow.
