# 211: `get` replaced a link to its output

**Showed.** `get /a /dev/stdout > out` renamed a file over `out`, and a second `get` over the link itself.

**Cause.** The target was canonicalized, and taken as it stood if that failed. The result of the close was dropped, too.

**Fix.** Links are followed one by one. One in `/proc` names a descriptor, which is written in place, through our own output if it is that. A link that leads nowhere gets its target made. A regular file is synced before `get` succeeds.

**Test.** `211-get-replaces-a-link-to-its-output.py`, `transfers::a_link_is_replaced_by_put_and_written_through_by_get`.

**Cost.** One local `fsync` for each file.

**A regression.** The sync made `cat` and `get` fail after writing to a file that cannot be synced, such as one of `/proc`. `EINVAL` from it is now accepted: `transfers::output_that_cannot_be_synced_is_no_failure`.
`get` also no longer follows by itself a link that the kernel refuses to follow (`fs.protected_symlinks`). That has no test.
