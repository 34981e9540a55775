# 406: a file of mode 622 was read through the mount

**Showed.** A user appended to it as if it were new, and opened the inode again by `/proc/self/fd`.

**Cause.** When the draft ended its inode stood for the real file, with the draft's owner and mode.

**Fix.** The entry is fetched before rights are judged, and brings its own permissions. An open that no lookup has just preceded also asks the cluster for the file's present ones.

**Test.** `406-write-only-file-read-through-the-mount.py`; `a_writers_descendants_have_only_their_own_rights_to_the_real_file`.

**Cost.** A lookup, for an open by `/proc/self/fd` that is not root's.
