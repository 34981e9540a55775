# 1500: metadata disks said "no space" while their journals turned over

**Showed.** `full_disks_refuse_new_files_and_…` failed in 2 of 17 runs on a busy machine: 512 saves in a row were refused, and a moment later `mkdir` succeeded. Each voter had gone from ample room to none and back within 400 ms.

**Cause.** The store begins a new journal before it drops the old one. For that moment the room was counted twice: the 64 MiB of the old, and the 64 that the new one will take.
The voters of a set write the same rows, so they turn over together. A compaction's output was counted twice too, since room for it is already set aside.

**Fix.** The old journal counts towards the new, and files beside the live tables count as room that is coming back. A look during which the free room jumps is repeated.

**Test.** `the_room_of_a_compaction_an_old_journal_and_removed_rows_is_known_to_come_back`, and the table in `reserve.rs`. With this and [1501](1501-a-small-store-outgrew-its-compaction.md),
the unchanged test passed 23 runs of 23 at a load of 130 to 190.

**Left.** A store above 512 MiB still counts a compaction's output as used, since to list its tables at each step would cost too much.
