# 2202: `chmod` after a restore left the past open

**Found by.** The review of f470ff93.

**Showed.** Alice removed a file or a directory, restored it and closed it. Bob read the same bytes with `cat --at`.

**Cause.** A read of the past followed the file by its inode, through moves only. A restore gives a new inode, and a restored directory has a new id, so the search ended at the removed one and judged by that.

**Fix.** A version that has ended can have *heirs*, and one function, `Node::descendants`, follows moves and heirs to their ends. Reads of the past and restores both ask it. A version is closed if any of those ends is.

| What went on | How it is found |
|---|---|
| A restore under the same name | By the entry that the name had at the time of the restore. Nothing new is stored, so this covers what 0.2.0 did too. |
| A restore under another name, as in a directory | `Effect::HandOn` stores a pointer in the old version. |
| A copy that a restore saves | The save names its original, and the same transaction stores the pointer. |
| A directory | The write that gives it its permissions stores a pointer beside the removed one. |

Only the owner's or root's copy becomes an heir. Otherwise anybody who can read a version could close it to all others, or keep it open.

**Options that lost.** None was built.

- Judging by whatever has the name now stores nothing. But it misses a restored file that has moved, and lets an unrelated file close another's past.
- Following only the files of a restored directory leaves open its listings, and the files that were removed before it.
- One pointer a version is too few: after `ln`, `rm` and `restore` the bytes are in two files.

**Cost.** All but the first row need `finalize`, and apply to restores after it. A copy whose original is on another shard goes through the coordinator.
While a directory is being restored it is private, so others cannot read the past of the files that are back in it. A read of the old name does not wait for the intent of a restore into another shard, so it can miss that heir until the intent has settled.

**Test.** `heirs::closing_what_a_version_belongs_to_closes_the_version`, which also checks that each case is open before the `chmod`; `heirs::neither_anothers_copy_nor_a_new_file_closes_the_past`; `2202-chmod-after-a-restore-leaves-the-past-open.py`.
