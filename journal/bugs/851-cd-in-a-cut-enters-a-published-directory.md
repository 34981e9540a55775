# 851: a cut-off region can enter a directory that has been moved

**Open.** It is what is left of 785.

**Showed.** In a cut, after `mv /stage /published` had returned, the west ran `cd /stage`. After the cut its `rm f` removed `/published/f`. By reading, the same follows an `O_PATH` open in a cut,
by `openat2`, or by a caller that the mount may not trace; and an open with the flags of `opendir` that comes within about a second of the move and is never listed.

**Cause.** Reads must go on in a cut (P5), so the `cd` can be neither checked nor refused. A working directory must also survive a move that comes after it was entered.

**Attempts.** At first every descriptor that was not listed had this bug. Three things were tried for those.

- To judge each at its first write, as 204 does after a listing. That refused a right write after a move just behind the open, and `rm-r-on-a-lagging-mount-empties-a-published-directory.py` failed.
  Without a wait for the primary, the two orders can look the same.
- To have the primary check every open of a directory. That was right, but `find` over 100 directories, 70 ms away, took 11.6 s in place of 0.4 s. It is kept for all opens but those that begin a listing: see 785.
- To judge at the first write, and refuse only if the move surely came first. That is kept too.

**Left to try.** The last of those for a working directory. The kernel tells the mount neither who inherits one nor when it is left, so the mount would have to guess whose writes an unchecked `cd` stands behind.

**Test.** `cd-in-a-cut-enters-a-published-directory.py`, which is expected to fail.

**Cost.** None.
