# 3040: a colleague's put opens a team's file to another group

**Found by** a tester of the clients. Release 0.2.0 has it too.

**How it showed.** A file had mode 640 and the team's group, in a directory that the team may write. A colleague wrote it by `put --replace`, Python or S3. It kept mode 640 but got his own primary group, so strangers could read it and the team could not. A mere change of S3 metadata did that to the owner's bytes.

**Cause.** A writer who may replace a file but not write it gets a new file. That took the old file's bits, whatever group they then applied to. A write onto a symbolic link had the same mistake, and so had any save that makes a removed file anew.

**Fix.** The shard decides the group of every new file that takes the place of a replaced or an opened one. If the old group decides who may read, and the writer is in it, the new file keeps it. Under any other group, the group and others get only the rights that both had. A stranger's file in a sticky directory passes no group on.

That changes what a logged save does, so it waits for `finalize`. Until then a client looks the name up just before it sends the save, and narrows the mode itself.

**Options that lost.** Refusing the write, as a local `cp` would, takes away a put that the documents allow. Narrowing alone shuts the team out of its own file. Neither was built.

**Cost.** Before `finalize`, such a file is closed to the team too, a save that may replace takes up to three more reads, and mounts and clients of 0.2.0 behave as they did.

**Test.** `3040-colleagues-put-opens-a-teams-file-to-another-group.py`, and `a_teams_file_stays_with_the_team_or_is_closed`, which runs before and after `finalize`.
