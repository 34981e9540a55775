# 5202: renaming a directory did not begin the time again

**Found by** the review of b8b6e82a.

**Showed.** After `mv /scratch/job.tmp /scratch/job`, a file in it went 7 s later, under an expiry of 20 s.

**Cause.** The time of a directory's last move was that of its parent pointer, which a rename within one parent leaves alone. The model test never renamed a directory in place.

**Fix.** Expiry and `policy show` take the time from the parent's entry, which every move writes.

**Not chosen.** To stamp the pointer or the label at each rename. That needs a format level, and leaves [5204](5204-files-expired-outside-their-policy-after-a-restore.md).

**Cost.** A lookup for each directory between the deciding one and a file that is due. A directory does not know its name, so the first lookup lists the parent, and the node remembers up to 262,144 names.

**Test.** The regression script 5202. The model test now renames in place too.
