# 211: `get` replaced a link to its output

**Showed.** `get /a /dev/stdout > out` renamed a file over `out`, and a second `get` over the link itself.

**Cause.** The target was canonicalized, and taken as it stood if that failed. The result of the close was dropped, too.

**Fix.** Links are followed one by one. One in `/proc` names a descriptor, which is written in place, through our own output if it is that. A link that leads nowhere gets its target made. A regular file is synced before `get` succeeds.

**Test.** `get-replaces-a-link-to-its-output.py`, `transfers::a_link_is_replaced_by_put_and_written_through_by_get`.

**Cost.** One local `fsync` for each file.
