# Another's open file got a write that fitted refused

**Found by** a tester of the fixes.

**How it showed.** One user had removed 800 kB and was writing 700 kB in their place. Another's 10 kB got `EDQUOT`.

**Cause.** [The fix of 1919](1919-edquot-only-at-the-close.md) added all users' open files, while only the caller's history counted as room.

**Fix.** A quota's sum is kept for each user.

**Cost.** Several users' files that fit only one by one hear of that at their close.

**Test.** `2608-anothers-open-file-gets-a-write-that-fits-refused.py`.
