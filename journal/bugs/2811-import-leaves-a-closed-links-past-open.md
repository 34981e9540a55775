# 2811: import leaves the past of a closed link open

**Found by** the review of f470ff93, as a lead.

**How it showed.** After `chmod 600` of a source file with two names, and another run, a stranger still read its bytes with `--at`.

**Cause.** A linked copy whose mode differs is replaced, and a replaced file keeps its own mode.

**Fix.** The run first takes from the old copy the bits that its source has lost, unless the copy has more names than the source or stands for another source.

**Options that lost.** Amending in place of replacing could open names whose originals are other files by now.

**Cost.** One more read and write for such a file. [3039](3039-import-leaves-a-regrouped-links-past-open.md) takes up the cases that this left.

**Test.** `2811-import-leaves-the-past-of-a-closed-link-open.py`.
