# 760: a truncation in a lagging region kept the old bytes

**Showed.** Outside the primary, `: > f` just after another region's append emptied nothing, and `echo new > f` lost its line. The fix of 314 caused it.

**Cause.** The save named the version that a lagging lookup had seen, and so took a finished save for one that came after the open.

**Fix.** There an open with `O_TRUNC` waits until its region has all that the primary had, and looks again. And a save now replaces another file than the one
that it saw, and one that was created whole or exclusively. A file that others have made under a free name by appending or updating still conflicts, since that
is bug 314.

**Test.** `truncation-in-a-lagging-region-keeps-the-old-bytes.py`, and `a_truncation_undoes_only_what_it_saw_or_an_overwrite`.

**Cost.** A round trip to the primary for each such open, which gives `EROFS` in a cut.
