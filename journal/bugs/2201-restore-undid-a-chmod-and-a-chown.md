# 2201: `restore` undid a `chmod` and a `chown`

**Found by.** The review of f470ff93.

**Showed.** A file was rewritten and then closed, or given away. When its owner or root undid the rewrite, it had its old mode and owner again.

**Cause.** The shard copied the old version's permissions. [927](927-restore-gives-back-a-right.md) had only refused a restore by the very user who had lost a right.

**Fix.** `metadata/heirs.rs` finds the files that the version belongs to now ([2202](2202-chmod-after-a-restore-left-the-past-open.md)). The leader logs them with the request, for every credential.
The rules keep each `chown` and the bits that all have, and read those that are listed again, under locks, in the step that writes. Set-id bits go if the owner has changed: otherwise the old owner's program would run as the new one.
A restore that saves a copy, as `--at` does after a move or an append, asks the same code through `GetPresentAccess`.

Keeping the present owner opened a new hole: a user who is given a file could restore, and so read, a version that was closed to them. That is refused.

Before `finalize` a log entry must do what it does in 0.2.0. There the leader refuses a restore that would give a right back, and the client saves a copy instead.

**Options that lost.** Narrowing only when the name still holds the same inode needs no help from the leader, but misses a file that was closed and then moved or removed. It was not built.

A first version locked only the name that is restored, and took the leader's word for the others. The race in `hard_links.rs` failed, since its model gave a restored link its old mode. To correct the model showed the gap: a `chmod` could commit between the leader's read and the restore, and no exact model allows that. So the names are locked, and the model follows heirs too.

**Cost.** A restore takes two more reads at the leader, and a plain one of a file two more by the client. It goes through the coordinator if such a file is on another shard. It no longer undoes a mistaken `chmod`. Before `finalize`, a client of 0.2.0 is told "permission denied" where a right would come back.

**Test.** `heirs::a_restore_gives_back_no_permission_at_either_format_level`, `heirs::another_user_restores_nothing_that_is_or_was_closed_to_them`, `2201-restore-undoes-a-chmod-and-a-chown.py`.
