# 933: outside the primary, a write from Python was answered from its region's past

**Showed.** Right after a change had returned in the east, `makedirs(exist_ok=True)` in the west made nothing, `rm("a*")` left a file, `mv` and `put` missed that the target was a directory, and mode `x` said "exists".

**Cause.** The fix of 900 is in the client's walks. The package decides these calls by reads of its own, which came from the lagging region.

**Fix.** They catch up with the primary first, once for each outermost call (`_up_to_date` in `_filesystem.py`). Mode `x` does so only before it says no. `touch` does too, since it truncates what it does not see.

**Test.** `933-python-write-in-another-region-is-answered-from-its-past.py`.

**Cost.** Outside the primary, one wait as of `sync` for each `makedirs`, `rm`, `mv`, `put`, `copy`, `pipe` and `touch`, and for each open to write unless `auto_mkdir` is off.
In a cut those give `EROFS`. An open still succeeds then, and its close decides.

For a while `makedirs(exist_ok=True)` of a directory that the region shows succeeded in a cut, which was [1076](1076-makedirs-in-a-cut-made-nothing.md).
It reads first, so that an open to write does not wait out two timeouts when no node answers.
