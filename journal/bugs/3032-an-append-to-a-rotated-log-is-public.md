# 3032: Python's append to a rotated private log is public

**Found by** a tester of the clients. Release 0.2.0 has it too.

**How it showed.** A log of mode 600 was moved away while Python had it open with `a` or `w`. The close made a new log of mode 644. So did `put --replace`. The bytes also went into any more open file that had taken the name.

**Cause.** Only a mount told the shard which file its bytes were meant for. The other clients asked for the mode of a new file, whatever they had opened.

**Fix.** They narrow that mode by what the path shows at the open. Unless everybody may read that file, the save also names it, as a mount's does. A free name counts as a file with the mode that the umask leaves. If a more open file has the name by the close, the writer's own is narrowed. Another user's is replaced by a rewrite, and refuses an append with `EACCES`. Before `finalize` it refuses the rewrite too. [3040](3040-a-colleagues-put-opens-a-teams-file.md) settles the group.

An S3 put opens nothing. It takes effect at one instant, so a key that is free by then is a new object.

**Cost.** An append takes one more lookup at its open. With a umask that shuts others out, the open of a free name also reads its directory.

**Test.** `3032-python-append-to-a-rotated-private-log-is-public.py`, and `bytes_for_a_closed_file_stay_out_of_an_open_one_that_takes_its_name`.
