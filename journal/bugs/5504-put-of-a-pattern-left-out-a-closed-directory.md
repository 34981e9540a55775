# 5504: `put` of a pattern left out a directory that it could not list

**Found by** the review of b8b6e82a.

**Showed.** `fs.put("runs/*/*", ...)` raised nothing, though one run's directory was closed.

**Cause.** The fix of 4002 walks what the glob has matched, and the glob itself passes over a closed directory.

**Fix.** Each directory that a leading part of the pattern matches is opened first, also if the put is not recursive.

**Option that lost.** `on_error="raise"` for the glob would also raise for closed directories that the pattern cannot match.

**Cost.** One more local glob for each part of the pattern.

**Test.** `python/5504-*.py`.
