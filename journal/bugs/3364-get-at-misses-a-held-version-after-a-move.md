# 3364: `get --at` cannot find a held version after its directory has moved

**Found by.** A tester of the operator's tools. 0.2.0 gave no time at all.

**Showed.** A file is replaced, its directory is moved, and the replacement is lost. After the retention `lost-files` gives a time, but `get --at` says that this is before the retention period, under either path. `restore --at` of the present path works, so nothing is lost.

**Cause.** The version is held, but the name that its directory had then is pruned as usual. Only a removed directory's name is held for the versions in it.

**What was done.** `lost-files` tries the path that it prints, and marks the file "only by restore --at" if that fails.

**Why it is open.** To let `get --at` fall back to the present path would be a wrong answer if another directory had that path then. The real fix is to hold a moved directory's old name while any version below it is held. A shard knows that only of the directory's own entries, so it takes a new count up the tree, across shards. It has not been tried.

**Test.** `3364-lost-files-gives-a-time-that-fails-after-a-directory-has-moved.py` is expected to fail.

**Now a limit.** It gives no wrong answer, and the argument above holds. So it is in [limits.md](../../docs/limits.md), and its test demands what that page says ([why](../refusing.md)).
