# 611, in part: `RWF_NOAPPEND` appended, and a reader stopped following a file that its own mount renamed

**Cause.** The kernel does not pass `RWF_NOAPPEND` on, and the mount ignored the offset of any write to an `O_APPEND` file. A rename gave the new name only to the inode of the file's latest length,
and a reader that had opened it before an append kept looking under the old one.

**Fix.** If such a write's offset is not the end, the mount looks whether its thread is in `pwritev2` with that flag. A rename moves all of the file's open inodes.

**Test.** `a_write_can_ask_not_to_be_appended` and `a_reader_follows_a_file_that_its_own_mount_has_renamed`.

**Cost.** A rename goes through the mount's open files. The flag is still not seen in an `io_uring`, or by a mount that may not trace the writer. The part about `syncfs` is now [701](701-syncfs.md).
