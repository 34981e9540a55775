# 888: a cut-off region did not read from its one current disk

**Showed.** In the simulator, a cut-off region reboots with two old disks and one that is current. It answered no read until the primary was back. Without storage nodes it reads from the current disk.

**Cause.** Since [113](113-region-rolled-back-in-a-cut.md), the mark that storage nodes testify to had to be within what *most* of each set had reached.

**Fix.** It is enough that one replica of each set has reached it. The region then takes that mark, as it takes a stored floor, and the replicas that are behind say "retry". A storage node that lies cannot raise the mark beyond what the disks hold.

**Test.** `one_current_disk_is_enough_to_read_what_was_witnessed`.

**Cost.** None.
