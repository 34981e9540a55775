# 1024: under a `read-only` credential, a shared lock showed an old version as a cut ended

**Showed.** A file was rewritten during a cut. A shared lock that was granted a round trip or more after the cut had healed showed the old bytes, in 2 of 27 tries.

**Cause.** A lock that could not be asked for finds its version, and then asks again ([932](932-shared-lock-in-an-outage.md)). Any answer means that it must start over, since that version is from the cut.
But "there is no writer" ([853](853-read-only-lock-beside-a-writer.md)) was taken for no answer.

**Fix.** It starts over then too.

**Test.** `1024-read-only-credential-locks-an-old-version-as-a-cut-ends.py`, which holds the grant up until the cut is over.

**Cost.** A round trip, for a lock that is asked for as a cut ends.
