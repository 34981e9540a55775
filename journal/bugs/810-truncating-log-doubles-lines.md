# 810: a truncating log doubled the lines of busy appenders

**Showed.** After `job > f 2>&1` beside other machines that kept appending to `f`, 176 of its 188 lines were there twice. The fix of 314 caused it.

**Cause.** The save copies into its draft what others have appended since its open. If it then could not replace the file it appended the draft, with the copies.

**Fix.** The copies go straight into the save, and are never part of the draft (see 811). A first fix took them out of the draft again, but could not after a save of unknown outcome.

**Test.** `810-truncating-log-doubles-the-lines-of-busy-appenders.py`.

**Cost.** None.
