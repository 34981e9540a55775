# One busy shard

## The problem

In [the third run](where-the-time-goes.md#the-third-run) only 2,800 of 5,000 moves a second were done, though no voter of the first set was full any more. One directory was meant to take about 4,600 removes and 1,000 moves a second:
`bench run` stocks the first shared directory with four files for each client. The leader of its shard took 0.3 to 2 s for a batch of the coordinator's steps, where others took under 0.1. A fifth of all moves go there, and they filled the gates
for all transactions. Their intents held the tide mark back by a second.

## The limit

In a profile of that leader, applying took 0.28 cores and rehearsing 0.10, for all of its shards. So one thread could apply over 10,000 such entries a second.

## The changes

1. **A group gives a batch up to 512 entries, and not 64.** A group is in one batch at a time. A batch that meets a cold row goes from the driver to a thread, back, to another thread and back, and on that machine a thread waited twice as long for a core
   as it ran. Only a follower that was 2,048 entries behind had long batches, and that is half a second of lag. The group is still locked for only 64 entries at a time.
2. **The writes of a round share their question to the coordinator.** A write in a directory that has an intent must come after all decisions. Each asked by itself: 5,500 calls a second, which took 20 to 590 ms.
   We did not find why they took that long. A question is shared only until it leaves, so one that goes to a dead voter holds up no later write.

With both, and with two more sets and other changes, that leader took 74 ms for a write in [the fourth run](where-the-time-goes.md#the-fourth-run), against 835. **Neither has been measured by itself.** Our one try on eight cores was void, since the load and the storage nodes filled those first.
