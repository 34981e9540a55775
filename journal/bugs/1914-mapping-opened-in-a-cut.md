# A mapping that was opened in a cut was never saved

**Found by** the review of f470ff93.

**How it showed.** One `msync` in the cut gave `EROFS`, and so did every one after the cut.

**Cause.** The open's path was checked when the kernel wrote a page back. The kernel does not repeat such a write, so any error there ended the draft.

**Fix.** Pages are always taken. The save checks the path, and only a definite no ends the draft. A link is likewise left to the save. No other design was tried, and this one costs nothing.

**Test.** `1914-mapping-opened-in-a-cut-is-never-saved.py`.
