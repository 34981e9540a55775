# 893: `--at` read a file that `chmod` had closed since

**Showed.** Another user's credential read a file of mode 600, with a time from before the `chmod`. So it could below a directory of mode 700, and a user who may write the directory could restore the old version with its old mode.

**Cause.** A read of the past was judged by the permissions of its time alone.

**Fix.** For a credential that is bound to one user, the node also checks the present (`metadata/hindsight.rs`). The user must still be able to reach the directory. A file that is looked up or restored is followed through its rewrites and moves,
and must still be open to the user where it is. What has been removed is judged as it last was, under the ancestors that are left. A listing of the past gives veiled ids, which no client needs to be real.
Outside the primary the present is the tide mark, so a cut stops none of it.

**Test.** `893-past-is-read-with-the-permissions-of-its-time.py`, and `893-closing-a-file-or-directory-closes-its-past.py` for moves, removals, ancestors, restores and a cut.
`what_is_appended_after_a_file_was_closed_to_a_user_stays_closed` got its key through this bug. It now gets it before the `chmod`, and expects the later try to be refused.

**Cost.** None for a `host` or root. For a user, a read of the past in the primary is confirmed with a quorum as one of the present is, and so is each later page of a listing. A lookup of a file takes one more call within the region, and one for each move since.
A removed directory takes a call for each removed level. Wire: `GetRemovedDir`.

**Holes.** A user who may still write a file knows its inode, and a raw `Locate` gave them the versions from before the `chmod`. Those are now veiled, unless the caller shows the version's real id, as an open descriptor does:
`write_only::the_inode_leads_to_no_version_from_before_the_file_was_closed`. Python's `find` gave a user another `id` than `info` and `ls`. All now give the veiled one: `test_every_call_gives_a_user_the_same_id`.

`Locate` still gave a version that had ended below a directory which has been closed since, and `StatDir` a closed directory's old extended attributes. Both are veiled now, with tests in `attacks::past`.
And for a moment after a `chmod` that took only the right to read a directory, its past could still be listed: the check missed an intent that breaks no path. The test of the attributes shows that too.
For restores see [927](927-restore-gives-back-a-right.md).

**No promise is broken** by two limits, since X2 allows what POSIX does. Whoever learnt a file's id while it was open to them keeps it, as with an open descriptor. And permissions belong to a file, not to its name:
one that a rename has replaced keeps those that it last had, as it would behind a second link or in a snapshot. Closing its directory closes it.
