# 927: `restore` gave a user back a right that had been taken

**Showed.** A file of mode 666 was rewritten and given mode 644. A user who could write its directory restored the old version, and so the owner's file had mode 666 again.
And a user took a removed file of her own out of a directory that had been closed since, whose owner could then no longer restore it.

**Cause.** [893](893-past-keeps-its-permissions.md) asked only whether the user could still read the file, and looked at the directory only if the file had moved.

**Fix.** A user restores a version only if they have lost neither the right to read the file nor that to write it, and can still reach its directory.
Such a refusal also had `restore` try again until its timeout. It now says "permission denied" at once.

**Test.** `past::a_restore_gives_back_no_right_that_was_taken`, `past::nothing_is_restored_out_of_a_directory_that_has_been_closed`.

**Cost.** One more check of the path for each restore with a user's credential.
