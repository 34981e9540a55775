# 832: `sendfile` never saw an append

**Showed.** `832-sendfile-never-sees-appends.py`.

**Cause.** At the end of a file `sendfile` and `splice` go by the kernel's length, and send no request.

**Fix.** The mount looks at each saved version that is open, unasked (`fs/watching.rs`), and tells the kernel if it has grown.

**Test.** The script.

**Cost.** Up to four lookups a second for a file that stays open, falling to one a minute while it does not grow, and 256 a second for a mount at most. So `sendfile` alone sees the first append after a long quiet late, which is [845](845-sendfile-lags.md).
To look each second would take 800,000 lookups a second from 40,000 mounts with 20 open files each. For a descriptor that shows a draft, see [836](836-reader-of-a-draft-misses-appends.md).
