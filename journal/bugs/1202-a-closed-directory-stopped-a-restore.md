# 1202: a closed directory or a device still stopped the restore of a directory

**Showed.** A user's tree held a stranger's directory of mode 700. `restore` said "permission denied", each time, and brought back nothing. With a device in the tree it stopped halfway.

**Cause.** The fix of [1155](1155-a-strangers-file-stopped-a-restore.md) passed over only files that the user may not read.

**Fix.** Such a directory, and a device, are passed over in the same way.

**Test.** `restored_directories::nor_does_a_closed_directory_or_a_device`.

**Cost.** None.
