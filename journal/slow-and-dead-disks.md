# Slow and dead disks

## The problem

Some disk is always dead, paused, full or rotten, and the registry hears of it seconds after a client does.
Neither a reader nor a writer may wait for a timeout. But whatever they do instead adds load, and the commonest
reason for a slow disk is that everything is overloaded.

## Readers

Asking for one block more than needed, always, is simplest. It costs 10 to 25% of a whole read, and turns a short read from one
request into 5 or 11. So a reader asks for just the pages it needs, and turns to the other blocks when one fails, its
node has been silent for 300 ms, or it is late.

**Late is relative**: three times the usual time for reads of that size, plus four deviations, and at least 20 ms. When more
blocks are late than parity could replace, nothing more is asked for, since then everything is slow. Measured with
`bench op read` on a badly overloaded machine, a read that needs 11 requests took 11.3 to 11.6.

**There is no table of suspects.** A connection already knows how long its server has been silent, and fails calls at once while it
is down. A disk that hangs behind a live node is not remembered, so each read that meets it pays one hedge.
(Since then readers do [note which nodes are slow](crowds.md), for two seconds.)

Whole spans are read ahead, up to 80 MiB, once a run of reads is a 32nd as long as they are. A first read never
fetches more than it needs.

## Writers

A span counts only when all its blocks are acknowledged. Accepting fewer would hide slow disks, but then two more
failures could lose a saved file. So a writer leaves the volume: at once for a dead node or a full or failing disk, after
1 s of silence, or when the last blocks take 3 s and four times as long as the others. These are longer than a reader's
limits because the blocks already written are wasted until they are reaped. It then avoids that node or disk for 3 s, and
tells the registry to leave it out of the next sample.

In the simulator, for each pair of eight nodes, two writes and four reads that begin as the pair fails take under 200 ms
together if the nodes are killed, and under 3.5 s if they are paused. Those are the bounds that the tests assert.

## Wrong guesses

Both were found by reasoning, not by a test.

- The first writer took `Busy` for a failed node. Under overload it would have avoided every node, and fallen back to three
  copies: twice the bytes, when there was least room for them. It now offers the same block again.
- It also sent its whole allowance of 128 MiB at once, all of which times out below about 13 MB/s. It now begins with two spans,
  adds one for each that is prompt, and halves that when one is slow. Readers have no such window. Instead,
  [no limit runs out while bytes move](crowds.md#slow-links).
