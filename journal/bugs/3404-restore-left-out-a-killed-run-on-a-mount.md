# 3404: `restore` left out what a killed `rm -r` on a mount had taken

**Found by** the audit, in most of its runs. It is the part of [2851](2851-restore-leaves-out-an-earlier-run-on-a-mount.md) that could be mended.

**Showed.** An `rm -r` on a mount was killed, and another removed the rest 35 s later. `restore` named what the first had taken, left it out, and exited with 1.

**Cause.** An interrupted `rm -r` makes the same calls as a job that drops some old files. But the job ends by itself.

**Fix.** The mount watches each process that removes what it has listed, by a pidfd. If a signal ends that process within 5 s of its last removal, the mount tells the shard of each directory that the process had begun to empty and had not removed. The shard keeps those times with the directory. A restore takes back what listing processes removed between them, whichever machine or command ended the removal.

**Options that lost.** An exit code other than 0 could count too, but `find -delete` gives that for any file that it may not remove. Keeping the note in the mount would not help a second run elsewhere. Neither was built.

**Cost.** It needs `finalize`, and Linux 6.15. If a job that drops old files is killed in the act, and the directory is removed within the retention period, `restore` brings those files back too. The tree is still that of the time which it prints.

**Test.** `3404-restore-leaves-out-a-killed-run-on-a-mount.py`.
