# 2313: callers hang after a mount is killed with its child

**Found by.** The review of f470ff93, in what [892](892-killed-mount-left-callers-hanging.md) had left.

**Showed.** Several readers wait for storage on a file's last page, and another machine appends. One reader gives up, and then the mount and its child are both killed. The other readers wait until `umount -f`.

**Cause.** To tell the kernel that a file has grown, a thread of the mount drops the last page, and then stores a byte at the new end. Each step waits for any read of that page, and the connection lasts while that thread does.
Our first script never showed it, since it left the thread in the first step, and this machine's Linux 7.3 lets a kill end that wait: the thread's stack has `invalidate_inode_pages2_range_killable`. No kill ends the second, in `__filemap_get_folio`.
The script now lets another reader take the page between the steps. That is a race, and it showed in five runs of six.

**Given up.** The attempt is the commit "Try to raise the kernel's length by a store of no bytes". In each `fuse_notify_store` that we could read, the length is raised before any page is taken, so an empty store would never wait. The script then held.
But this kernel ignores an empty store, as a FUSE server of twenty lines confirmed. So `sendfile` saw no appends, and the scripts of 832, 845 and 1937 failed, which is worse.

The other ways were not built. If the mount first waited for the reads that it knows of, one that the kernel has yet to send would still hang it. The kernel's own timeout for requests would end a healthy mount whose read waits out an outage (M10).
The kernel ends a connection only when its last descriptor has gone, so some process must outlive the kill.

**What was done.** Under systemd one does. The unit's `ExecStopPost` now unmounts with `--force`, which ends the connection. We ran `umount -f` on such a hang, but not the unit.

The drain that waited for ever is now [3144](3144-a-drain-waited-for-ever-once-its-room-was-taken.md).

**Test.** `2313-mount-that-is-killed-with-its-child-leaves-callers-hanging.py`, which is expected to fail.

**Now a limit.** It gives no wrong answer, and the argument above holds. So it is in [limits.md](../../docs/limits.md), and its test demands what that page says ([why](../refusing.md)).
