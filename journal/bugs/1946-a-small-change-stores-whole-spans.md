# 1946: a small change stores whole spans, and a stream can lose to an earlier close

**Found by.** The review of f470ff93. It had three parts.

**1. With `--cache`, a name could outlast a grant by 16 ms** (R8). That is mended: since [1930](1930-the-kernel-resolved-writes-by-kept-names.md) the kernel is lent no name.
`warm_reads_ask_no_node_and_a_listing_answers_for_its_files` kills a warm mount, and demands that the kernel can then find nothing by itself.

**2. A change of one byte stores its whole span again** (M15): 25 MiB in the script. A version shares no span of which a byte was overwritten, since its key would open that byte.

**Given up.** Sharing parts of spans was built first, and left overwritten bytes readable, which breaks X5. [slices.md](../slices.md) has the designs that were weighed then.
A reader checks a span against its digest, and with a disk down rebuilds it from the other blocks and their parity. Both need the overwritten bytes, or tell them. So M15 to the letter costs X5 or X13, and keeping others out comes before speed.

**3. A stream that has saved a part gets `ESTALE` after another's truncating save**, though by M8 the last to close wins. The other's file stays whole.

**Given up**, since no fix is possible. The script makes five steps, each after the last has ended: A opens with `O_TRUNC` as a shell does, A writes, A's bytes are saved, B truncates and closes, and A writes and closes. A system has only these ways through them.

| The system | What that breaks |
|---|---|
| does not save A's first bytes | M3: a stream is saved every two seconds while it grows |
| refuses B's save | M5: the first save after `O_TRUNC` replaces whatever is there |
| holds B's close until A has closed, so that B is the last | P6c: A goes on only after B's close has returned, so that close never ends |
| takes B's save, and then A's second | M5: a save fails with `ESTALE` unless the name holds the version that it follows. Only a first save after `O_TRUNC`, and an append, are excepted |
| takes B's save, and refuses A's second | M8: of two strangers that truncate, the last to close wins |

So for A's last close M5 demands an error and M8 demands success, and every way round that call breaks a third promise. The fourth row is what a fix would have to be. The mount's model test, which follows M5, demands `ESTALE` for those same steps, and so does the manual of 0.2.0, on which a program may rely to notice a rival.

We keep the last row because it alone loses nothing: B's confirmed file stays, A is told, and A's bytes become an unfinished version. In the fourth, A's timer and not its close would undo B's save.

**Tests.** `1946-small-change-stores-whole-spans.py` and `1946-stream-that-has-saved-a-part-loses-to-an-earlier-close.py`, which are expected to fail.

**Now a limit.** It gives no wrong answer, and the argument above holds. So it is in [limits.md](../../docs/limits.md), and its test demands what that page says ([why](../refusing.md)).
