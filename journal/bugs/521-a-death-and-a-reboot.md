# 521: after a death and a reboot, a majority of three waits

**Ended by five voters or `--trust-marks`, and otherwise a stated limit.** With three voters and default settings the wait remains, now however long the first voter has been dead. The proof below holds for an image of a
whole machine, and fails for an old data disk beside a [durable mark](../durable-mark.md). Only the operator knows which can happen.

**Test.** The script tries both ways to end the wait. `by_default_a_set_waits_for_a_dead_voter_unless_most_have_not_rebooted` in `consensus` tests the wait.

## What we thought while it was open

**Showed.** `521-majority-waits-after-a-death-and-a-reboot.py`: A dies and B reboots. B and C wait for A, or for an operator.

**Why no witness can do.** Take a moment *t* at which A has not been suspended, and compare two runs.

1. From *t*, A and B can reach neither C nor any witness. They are a majority, so they confirm a write (P6). Then A dies, B reboots with its disk of *t*, and the cut ends.
2. A dies and B loses power at *t*. B returns with its own disk, as late as in the first run.

B, C and every witness have the same disks in both runs, and have heard the same. If B and C serve in the second, one old disk loses the write in the first. So a fix must keep A and B from writing without C or a witness. That is what a suspension
does, and its price is [520](520-a-suspended-voter-cannot-stand-in.md). In the script B and C have written without A just before the reboot, so they could have suspended it at once. Then a voter that restarts, and a second that dies before the first is back, would stop the set:
a rolling restart would open that window at every step. The 40 s only choose between the two waits.

To have every commit wait for a third voter *or* most witnesses makes the witnesses voters, and five voters are the way to have that.

**A failed attempt.** A survey left out any silent voter once half of the storage nodes had answered and knew of nothing later. In the first run it denied the write.
