# 5213: a `touch` did not keep a file that a job had mapped

**Found by** the review of b8b6e82a.

**Showed.** On the machine where a job had the file mapped, `touch` succeeded every second, and the file expired all the same.

**Cause.** A mount keeps new times for the next save while a file has unsaved changes, since that save would undo them. It sent nothing, so the entry went on ageing.

**Fix.** The times still wait, but the mount also sends a change of nothing, which renews the entry. A process that sets a given time on bytes that it has written, as `cp -p` does, is spared that.

**Not chosen.** To send the times themselves. The listed version would have the new date with the old bytes, and keep it if the save failed.

**Cost.** Such a `touch` takes one trip to the primary, like any other.

**Test.** The regression script 5213.
