# 1076: in a cut, Python's `makedirs` succeeded and made nothing

**Showed.** In the audit, seed 550012. The east renamed a directory, the north was cut off, and there `makedirs(exist_ok=True)` of the old name succeeded. No region had it afterwards. That breaks P2 and P5.

**Cause.** After [933](933-pythons-write-was-answered-from-the-past.md) we let it take the region's word when it could not catch up, for programs that call it and then only read.

**Fix.** It gives `EROFS`, since a right answer comes before service. An open to write still goes on, and its close makes the parents ([1077](1077-cp-file-goes-by-the-past.md)).

**Test.** `test_makedirs_does_not_go_by_what_a_cut_off_region_shows`. It replaces `test_a_directory_that_is_there_need_not_be_made_in_a_cut`, which demanded the answer that can be wrong.

**Cost.** In a cut, a program that calls `makedirs` and then only reads stops there, unless it asks `isdir` first. `fsspec.open` to write calls it too, so it is refused at the open and not at the close.
