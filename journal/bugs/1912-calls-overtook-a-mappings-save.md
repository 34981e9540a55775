# Calls after a mapping's end overtook its save

**Found by** the review of f470ff93.

**How it showed.** A program mapped a file, closed it, stored, unmapped and exited. Its parent renamed the directory, and another mount read zeros there.

**Cause.** Linux tells of such a mapping's end without waiting. Only a lookup of that very name waited for the save.

**Fix.** Every change of a name, save and unlock waits for its user's and root's unmappings that are under way. In 27f84a70 it waited for everybody's, which let one user stall the others.

**The option that lost.** Waiting only for files below a renamed directory would miss a marker file and a lock.

**Cost.** That user's unrelated writers wait for that save too, however long it is.

**Test.** `1912-calls-after-a-mapping-has-ended-overtake-its-save.py`.
