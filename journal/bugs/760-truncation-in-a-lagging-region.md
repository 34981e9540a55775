# 760: a truncation in a lagging region kept the old bytes

**Showed.** Outside the primary, `: > f` just after another region's append emptied nothing, and `echo new > f` lost its line. The fix of 314 caused it.

**Cause.** The save named the version that a lagging lookup had seen, and so took a finished save for one that came after the open.

**Fix.** There an open with `O_TRUNC` waits until its region has all that the primary had, and looks again. And a save now replaces a file that was created
whole or exclusively. One that others have made by appending or updating still conflicts, since that is bug 314.

**Test.** `760-truncation-in-a-lagging-region-keeps-the-old-bytes.py`, and `a_truncation_undoes_only_what_it_saw_or_an_overwrite`.

**Cost.** A round trip to the primary for each such open, which gives `EROFS` in a cut. It also waits for as long as the region is behind on any shard.
