# 2550: an S3 delete of a neighbour fails a save

**Found by** a tester of the clients.

**How it showed.** Python wrote `queue/2` while an S3 client deleted `queue/1`. The close raised `FileNotFoundError`, and the bytes were gone.

**Cause.** The gateway prunes an implied directory with its last object, and cannot know of a file that is not saved yet. `tidewater put` and `cp` save in the same way.

**Fix.** After "not found" the client's `close` looks in the history. If every missing directory was only implied, it makes them again with their old modes, and saves.

**Options that lost.** Making any missing parent under `auto_mkdir` would mend only Python. It would also bring back a private directory that `rm -r` had removed, with the umask's mode. A claim on the name, as a mount takes, would cost each file a write.

**Cost.** A save into a directory that has gone takes a few more reads to fail. The directories then belong to the writer.

**Test.** `2550-s3-delete-of-a-neighbour-fails-a-python-save.py`, and `a_save_makes_pruned_directories_again_and_no_others`.
