# 1381: in a nearly full cluster, a file of a few megabytes failed only at its close

**Showed.** The audit filled 8 disks until `put` refused 2 MB. `df` then had 3 MB available, and on a mount every `write` of a file of up to 3 MB succeeded. Only the close gave `ENOSPC`, which many programs ignore.

**Cause.** Room was worked out twice, by different rules. The nodes posted the sum over all disks. A writer took a volume at random, and needed a block on each of its disks.

**The first fix was not enough.** It posted the room of the best volume. In 15 of 64 filled clusters, a file of 0.6 to 1.6 MB still failed only at its close.
The best volume could be closed for a move. And the writer did not know which was the best: each volume that it tried in vain kept some blocks, and used up the room.

**Fix.** There is one rule. The registry offers the roomiest volumes, and says how long a span each has room for (`Opening::room_bytes`).
The writer picks among those that fit (`Opening::volumes_for`), and the nodes post the longest span for which that function finds a volume. In 64 more filled clusters, no file failed only at its close.

**The audit's own check was wrong too.** It made one `write` of 2 MB and ignored the count. The kernel sends a mount 1 MiB at a time, so with 1.2 MB of room that call is short, and the next gets `ENOSPC`, as on a local disk.
That is probably what seed 570007 met: all six such runs of 48 had over 1 MiB of room. The check now writes until all is written. If the file is then saved and reads back, it tries another. Our first guess, the checksums' share of a block, was not the cause.

**Left.** Room is reported twice a second, so a file that another has only just crowded out still fails at its close.

**It came back.** The script failed in 4 of 43 runs on a busy machine. Each time the file of 1.6 MB was refused at its close, just after the mount had saved the file of 2 MB.

**A wrong guess.** We blamed the client's sample of volumes, which lives for 30 s. Near full it lives for 1 s.

**The second cause.** A client that had asked a node for the exact room wrote half of the answer over that node's last post. A node posts again only when *its own* last post has become untrue.
So the client believed in room that had gone, with no time limit, and after one timeout it believed in endless room.

**The second fix.** An answer no longer replaces the post. Near full, that costs up to four more requests a second.

**Tests.** `1381-write-succeeds-though-no-volume-has-room.py` tries six lengths. `1381-mount-believes-room-that-no-node-has-posted.py` stages the second cause without chance.
