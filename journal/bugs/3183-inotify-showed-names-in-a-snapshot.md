# 3183: inotify showed the names in a snapshot's closed directory

**Found by.** The author of the fix of 2804, who asked what the kernel checks only on a mounted snapshot.

**Showed.** Below `/.snapshots` on root's mount of the whole tree, any user could watch another's directory of mode 700, and saw each name that its owner opened there.

**Cause.** The kernel asks such a mount for no right to watch. The live tree therefore hides a closed directory from the system calls that could watch it. The server of snapshots lacked that rule, and let the kernel keep the directory's name for all users.

**Fix.** It applies the same rule, and the kernel keeps no name of a directory that is closed to anybody, from a lookup or from a listing.

**Cost.** Each path through such a directory makes one more request to the mount's process, and none to the cluster. A user who may neither list nor enter it cannot open it with `O_PATH`, as in the live tree. A directory of mode 711 can still be watched there too, which is 2214.

**Test.** `3183-inotify-shows-names-in-a-snapshots-closed-directory.py`.
