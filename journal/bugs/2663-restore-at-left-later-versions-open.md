# 2663: after `restore --at`, a `chmod` left the later versions open

**Found by.** A tester of the fixes to restore and permissions.

**Showed.** Alice rewrote a file, removed it, restored the first version and closed that. Bob still read the second. So too with the second life of a directory.

**Cause.** [Heirs](2202-chmod-after-a-restore-left-the-past-open.md) lead only forward, and each of the three kinds of restore chose for itself which version got one. A directory kept only its last heir.

**Fix.** `metadata/heirs/` has one walk for files and one for directories, and every kind of restore asks it for the ends of its original. What comes back also becomes the *indirect* heir of each end that has been removed, or that it replaces. One rule, `take_over`, stores all the pointers. A directory keeps its heirs as a file does.

An indirect heir takes the place of its end's permissions, since it was made within them. The way to that end still counts: otherwise the restore of one version would open another that had been moved into a private directory and removed there.

**Options that lost.** None was built.

- Giving the heir to the last version of the name, as a copy did, misses versions that were written after a move or after an earlier restore.
- Pointers back from a version to its ancestors would make each read of the past walk the whole family.
- Letting removed ends count for ever is simpler, but then a `chown` that was since undone would come back with the next restore.

**Cost.** It needs `finalize`. A restore goes through the coordinator if a removed end is on another shard. A file that still has the version's name decides alone, since looking for its heirs would read a log's whole history at each lookup.

**Test.** `heirs::later_versions_belong_to_what_was_restored_from_an_earlier_one`, `heirs::the_restore_of_one_version_opens_no_way_to_another`, `2663-chmod-after-restore-at-leaves-later-versions-open.py`.
