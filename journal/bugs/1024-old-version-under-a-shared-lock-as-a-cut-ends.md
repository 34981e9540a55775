# 1024: under a `read-only` credential, a shared lock showed an old version as a cut ended

**Showed.** A file was rewritten during a cut. A shared lock that was granted a round trip or more after the cut had healed showed the old bytes, in 2 of 27 tries.

**Cause.** By reading: a lock that could not be asked for finds its version, and then asks again ([932](932-shared-lock-in-an-outage.md)). Any answer means that it must start over, since that version is from the cut.
But "there is no writer" ([853](853-read-only-lock-beside-a-writer.md)) was taken for no answer.

**Fix.** It starts over then too. None of 22 tries showed old bytes.

**Test.** None. The cut must end between two requests that follow at once, and from outside such a grant cannot be told from one in the cut, which may show old bytes.
The tries cut off a region, rewrote the file, stopped the region's metadata nodes, asked for the lock, and after 1 to 3 s healed the cut and continued them.

**Cost.** A round trip, for a lock that is asked for as a cut ends.
