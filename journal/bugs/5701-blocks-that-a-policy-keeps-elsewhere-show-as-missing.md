# 5701: the console shows blocks that a policy keeps elsewhere as missing

**Open.** No fix has been tried.

**Found by** the review of b8b6e82a.

**Shows.** Each block of a scratch file of the east is "missing" in the west (T5).

**Cause, by reading.** `console/src/spans.rs` asks the disks of every region, whether or not that region is to keep the file.

**Fix left to try.** Ask only the file's regions, and show the others as not wanted.

**Test.** `5701-blocks-that-a-policy-keeps-elsewhere-show-as-missing.py` is expected to fail.
