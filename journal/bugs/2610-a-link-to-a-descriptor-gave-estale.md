# A symbolic link to a descriptor gave `ESTALE`

**Found by** a tester of the fix of 1920, whose regression it is. A file that was bound below `/dev/shm` also opened its old version.

**Cause.** An open that comes with no lookup is through a bind mount, which must get the newest version, or through `/proc`, which keeps the descriptor's. The mount went by whether the path began with `/proc/` or `/dev/`.

**Fix.** It looks in the caller's `mountinfo` for a bind mount of an entry with that name. If there is none, the open is a descriptor's. If there is one, or the mount cannot look, only a path that spells out a descriptor is.

**The option that lost.** Resolving the caller's path would have the mount wait for other file systems, and for itself.

**Cost.** One read of `mountinfo` for such an open of a file that is open already. A link to the descriptor of a rewritten file still gives `ESTALE` where a file of that name is bound too.

**Test.** `2610-link-to-a-descriptor-gives-estale-after-a-rewrite.py`.
