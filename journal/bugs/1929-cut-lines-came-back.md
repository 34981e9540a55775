# A crash in `ftruncate` appended the lines that it had cut

**Found by** the review of f470ff93.

**How it showed.** A log whose lines waited for room was emptied, and its mount was killed during that call. The next mount appended those lines.

**Cause.** The old spool kept its note while the truncation was sent, in case that was refused.

**Fix.** The truncation's note first replaces the old spool's, atomically. Then the new spool gets it, and the old one's goes. If the truncation is refused, the lines are noted again.
Just dropping the old note first would lose the lines in a crash, with no truncation to show for it.

**Cost, and what is left.** One more note is written. A kill between the two steps that take back a refused truncation leaves the lines without a note.

**Test.** `1929-crash-in-ftruncate-appends-the-cut-lines.py`.
