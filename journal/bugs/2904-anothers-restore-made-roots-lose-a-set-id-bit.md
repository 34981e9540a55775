# 2904: after another user's restore, root's lost the set-id bit

**Found by.** A tester of the fixes to restore.

**Showed.** A user restored root's set-id program, rightly without the bit. Root's later `restore --at` dropped it too.

**Cause.** The fix of 2803 made an heir whose lost bit passed for a `chmod`.

**Fix.** That heir is marked as a copy without its group is since 2665. That alone failed: the restore handed over the later version, which lacks the bit. It now saves a copy then.

**Options that lost.** Making it no heir would keep a `chmod` of it from closing the past. It was not built.

**Cost.** If the other user restores a version of the file that is still listed, there is no heir to mark, and the bit stays away as after that user's write.

**Test.** `2904-anothers-restore-makes-roots-lose-the-set-id-bit.py`.
