# 3620: the room of removed files once stayed taken

**Found by** a full run of the tests at f1a63295.

**Showed.** `three_times_the_capacity_passes_through_and_the_space_comes_back` waited two minutes in vain for the disks to hold no more than 5% above what they had at first. It had passed in two full runs of nearly the same servers, and passed in four reruns. No file was lost.

**A wrong guess.** We took it for one stray span that waits for `abandon_after`. There were three causes, and that one probably did not fail the test: its client lives on.

**The test measured wrongly.** It added up the lengths of files, but erasure punches holes. With restarts of storage nodes that showed 3.8 MB of "leak", three times the allowance, while every disk's own count was as at first. It now counts allocated blocks.

**Repair raced with erasure.** It could write a block just after that was erased. Other late writes put their block on the node's list of leftovers, and repair did not. One such block also keeps the holes before it in its segment. Repair now tells that list.

**Abandoned spans leaked.** A writer that meets a slow disk stores its span again elsewhere. It told the first disks by a notice, which a command exited too soon to send, and a paused node never got. Five files of 1 MB left 5.3 to 6.1 MB.
The save now names those spans (`NewFile::abandoned`), and its shard queues an erase chore for them in the same step. `ReportLeftover` is gone. The shard leaves out any span that the layout has: a writer can come back to the same volume with the same bytes.

**Options that lost.** Waiting for the notices before the exit still left the paused node's blocks. A call after the save, like that of [4004](4004-a-refused-upload-kept-its-room.md), would be lost if the writer died between the two. It was not built.

**Left.** A save names at most half as many abandoned spans as its layout leaves of 65,536. The sweep takes the rest.

**Tests.** `3620-room-of-an-abandoned-span-stays-taken.py`, `3620-room-of-removed-files-stays-taken.py`, `the_save_has_abandoned_spans_erased_even_if_its_writer_then_dies`, `a_block_that_is_mended_just_after_its_erasure_is_erased_again`.
