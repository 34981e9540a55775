# 1946: a small change stores whole spans, and a stream can lose to an earlier close

**Found by.** The review of f470ff93. It had three parts.

**1. With `--cache`, a name could outlast a grant by 16 ms** (R8). That is mended: since [1930](1930-the-kernel-resolved-writes-by-kept-names.md) the kernel is lent no name.
`warm_reads_ask_no_node_and_a_listing_answers_for_its_files` kills a warm mount, and demands that the kernel can then find nothing by itself.

**2. A change of one byte stores its whole span again** (M15): 25 MiB in the script. A version shares no span of which a byte was overwritten, since its key would open that byte.

**Given up.** Sharing parts of spans was built first, and left overwritten bytes readable, which breaks X5. [slices.md](../slices.md) has the designs that were weighed then.
A reader checks a span against its digest, and with a disk down rebuilds it from the other blocks and their parity. Both need the overwritten bytes, or tell them. So M15 to the letter costs X5 or X13, and keeping others out comes before speed.

**3. A stream that has saved a part gets `ESTALE` after another's truncating save**, though by M8 the last to close wins. The other's file stays whole.

**Given up**, since no outcome keeps both promises. M5 lets only the *first* save after `O_TRUNC` replace what is there, and demands `ESTALE` of every later one whose version has gone.
To let the stream win would undo a confirmed save, at a moment that only the mount's timer chose. The error loses nothing, since the stream's bytes become an unfinished version.

**Tests.** `small-change-stores-whole-spans.py` and `stream-that-has-saved-a-part-loses-to-an-earlier-close.py`, which are expected to fail.
