# 900: outside the primary, a write was answered from its region's past

**Showed.** Right after `mv /stage /d` had returned in the east, `rm -rf /d` and `rm -f /d/f` in the west exited with 0 and removed nothing. `restore` of a directory that had been removed twice brought back the older one,
and `touch` set no time. `put`, `mkdir`, `mv` and `chmod` said "no such file", `put` of a long file "exists", and `rm -r` "not empty".

**Cause.** The primary checked the path of a write that was sent (202). But a no from the walk, and the listings that `rm -r` and `restore` go by, came from the lagging region alone.

**Fix.** A walk for a write catches up with the primary before it accepts a no, and starts over. `remove_all` and `restore` catch up first. A mount's calls that give their hops are as before.

**Test.** `900-write-in-another-region-is-answered-from-its-past.py`. All 16 of its cases failed.

**Cost.** Outside the primary, one more wait as of `sync` for such a no, for `mkdir -p` of several missing directories, and for each path of `rm -r` and `restore`. In a cut those are refused (69), where a no was given (1).
