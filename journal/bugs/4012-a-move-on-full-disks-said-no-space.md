# 4012: a move on wholly full disks said "no space"

**Found by** the review of ec2acdd3, in three runs of three.

**Showed.** With every voter's disk full, `mv` ended after 15 s with a definite "no space". O14 says that moves go on.

**Cause.** On the last third of the reserve a move or a removal was told "busy" for 15 s, and was then refused like a new file. At f470ff93 the voters had exited by then, so nobody saw it. Since 2307 they live on, and log the refusal.

**Fix.** Whatever O14 lets go on is told "busy" for as long as its client asks. It ends as "retry", or as unknown if an earlier try may have been logged. Two guessed constants and two arguments went.

**Not chosen.** Letting moves draw on the allowance for removals: a move gives no room back, and would use up what the way out needs.

**Cost.** The refusal was logged, and so gave the true outcome to a repeat of a move that had applied. Such a repeat now ends as unknown while the disks stay full.

**Test.** `4012-move-on-full-disks-says-no-space.py`.
