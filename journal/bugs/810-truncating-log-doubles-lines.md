# 810: a truncating log doubled the lines of busy appenders

**Showed.** After `job > f 2>&1` beside other machines that kept appending to `f`, 176 of its 188 lines were there twice. The fix of 314 caused it.

**Cause.** The save copies into its draft what others have appended since its open. If it then could not replace the file it appended the draft, with the copies.

**Fix.** A save takes the copies out again whenever it stops trying to replace that file, or fails. They still stay in the draft if the outcome of the save is
unknown, and can be doubled if that save was refused and the next gives up too.

**Test.** `truncating-log-doubles-the-lines-of-busy-appenders.py`.

**Cost.** None.
