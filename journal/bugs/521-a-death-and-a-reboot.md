# 521: after a death and a reboot within 40 s, a majority waits (open)

**Showed.** `majority-waits-after-a-death-and-a-reboot.py`: A dies and B reboots. B and C wait for A, or for an operator.

**Why no witness can do.** B and C must rule out this run: C is cut off, A and B commit a write, A dies, and B comes back with a disk from before the write. C has heard the same as after an innocent reboot. So a witness must have heard something else, *before that write was confirmed*.
One that is told now and then has not. So either every commit waits for a witness, or it waits for all three voters unless a witness has first been told that one is left out. In the first design the witness is one more voter, and five voters are the way to have that.
In the second, every write waits for the slowest voter, and P1 rests on the disks of [storage nodes](520-a-suspended-voter-cannot-stand-in.md).

Suspending sooner would narrow the 40 s, and widen 520 by as much.

**Test.** The script, which is expected to fail.
