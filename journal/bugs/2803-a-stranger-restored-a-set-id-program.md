# 2803: another user restored a set-id program

**Found by.** The review of f470ff93, as a lead.

**Showed.** A bit that `chmod` has taken stays away since [2201](2201-restore-undid-a-chmod-and-a-chown.md). But a set-id program that had been replaced by `mv`, as an upgrade does, could be brought back by anybody who may write the directory, and ran as its owner again.

**Cause.** Such a version belongs to no other file, so it came back as it last was.

**Fix.** Only its owner and root restore those bits. A copy already dropped them.

**Options that lost.** Refusing would keep a user from undoing their own removal of it. It was not built.

**Cost.** It needs `finalize`.

**Test.** `2803-stranger-restores-a-set-id-program.py`. `heirs::a_set_id_bit_comes_back_only_by_its_owner_and_if_it_was_not_taken`.
