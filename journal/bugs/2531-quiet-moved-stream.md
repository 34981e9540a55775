# A moved stream that was quiet for the retention period lost all

**Found by** a tester of the clients.

**How it showed.** Another client moved a job's output. The job printed its result a retention period later, and the save gave `ESTALE`.

**Cause.** A save followed the move from the place of the last save, and that history had been pruned. Only a draft's readers kept a newer trail.

**Fix.** Every listed draft renews its trail. Saves and locks go on from there if their own place leads nowhere.

**The option that lost.** Renaming the draft in the background would change, at no call, what its writer finds under both names.

**Cost.** One local request a minute for each file that is open to write, and more if the retention is under 16 minutes.

**Test.** `2531-moved-stream-that-is-quiet-for-the-retention-loses-all.py`.
