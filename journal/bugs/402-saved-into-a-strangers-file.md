# 402: a private file was saved into a stranger's file

**Showed.** A user created a file with mode 600. Another created the name with mode 666 before her close, and read her bytes.

**Cause.** A save after `O_TRUNC` or `O_APPEND` went into whichever file had the name.

**Fix.** Each save of a mount carries the inode number, owner and mode that its writer saw. If the shard finds another file, nobody may gain the right to read the bytes, nor to write them unless it is an append (`permissions::in_place_of`). The saver's own file is narrowed, and another's gives `EACCES`. A `chmod` or `chown` that comes with an append gives nobody a right to the bytes that the other file had.

**Test.** `402-private-file-saved-into-a-strangers-file.py`; `bytes_are_saved_into_no_file_that_more_users_may_read`; a unit test of the rule.

**Cost.** `NewFile` has a new field, on the wire and in the log. Of two users who create one name at once with private modes, the second to save is refused.

**A wrong test.** `bytes_are_saved_into_no_file_that_more_users_may_read` failed under load. The periodic save of a log could create the file before its rival did, whose `chmod` then rightly took effect.
The rival now creates the file by `mknod`, which says so, and the race is then set up again. The assertions are the same.
