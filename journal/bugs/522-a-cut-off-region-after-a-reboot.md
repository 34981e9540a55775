# 522: a cut-off region with one metadata node dead and another rebooted answers no read (open)

**Showed.** `cut-off-region-stops-reading-after-a-reboot.py`.

**Why the witness of 113 cannot do.** The node that kept running must rule out this run: it is paused, the other two answer a write, the region is cut off, one of them dies, and the other reboots with an older disk. The storage nodes hear of the tide mark once a second, so they may have missed that write too.
What they know is a mark that the region *has* reached. That can show that disks are old, and never that they are current. To read on their word would turn this wait into the wrong answer of [881](881-the-last-second-of-a-region.md), and with only one old disk, which P6 forbids.
A witness that does show it must hear of each write before that is answered, and is then one more replica. A set of five has those.

**Test.** The script, which is expected to fail.
