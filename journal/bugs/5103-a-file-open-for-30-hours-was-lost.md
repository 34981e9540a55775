# 5103: a file that was open for 30 hours was lost at its close

**Found by** the review of b8b6e82a.

**Showed.** A Python file or a `put -` got its first bytes 30.5 hours after the open, and its close gave `ESTALE`.

**Cause.** A file's id holds its date of birth, and was made at the open. 0.3.0 replaced old fences by a floor that follows 30 hours behind, and refuses every older id. In 0.2.0 that took 30 days. Only the mount begins again with a new id.

**Fix.** A writer that is over 5 s old dates its id anew just before its first block is sent, or its bytes are saved inline. So it may now stay open for any time before that. The mount's writers keep the id that they chose.

**Cost.** One request within the region, for such a writer.

**Test.** `python/5103-*.py`.
