# 850: a truncating writer is refused if another has written at an offset since its open

**Closed by changing the rule.** M5 now says what is built: a truncating save keeps what others have appended since its open, and gives `ESTALE` rather than undo their update.
The refused bytes, which were the real harm, become an [unfinished version](../unfinished-versions.md). It is what was left of 761.

**Showed.** A opens with `O_TRUNC`. B changes a byte of the file, and its close returns 0. A writes, and its close gives `ESTALE`, where M5 says that it replaces the file.

**Cause.** No contents keep both M5 and P1. By M5 the file holds only A's bytes. By P1 it holds B's, since A's only request to be rid of anything came before them. That is bug 314.
Unlike appended bytes, B's cannot go after A's: their offsets matter, and both writers' may be the same.

**Fix.** None. To save the truncation at the open, as a local disk does, would leave an empty file if the writer is killed (M2), and A's later save would meet B's all the same.

Nor would it do to merge the two by their offsets. A version does not say which of its bytes were written, and where both wrote, one confirmed write would still vanish without an error.
`314-earlier-truncation-wipes-out-later-saves.py` requires an error or B's bytes in the file, and M5 forbids both. An update of a file that is *then* moved onto the name is replaced: see 950.

That proof has one exception. If A rewrites every byte of B's version, and does so after B's close, a local disk too is left with only A's bytes. We do not use it. The order of A's writes and B's save is known
only by a round trip for each write, the documents promise `ESTALE` to writers at offsets that overlap in time, and B may have read what it changed. Where A writes less than that, the proof stands.

**Test.** `850-truncating-writer-is-refused-after-an-update.py`. It asked for the withdrawn rule. It now asks for `ESTALE`, the update intact, and the refused bytes readable and restorable.

**Cost.** A shell does not report a failed close.

**A log can be refused too.** Seed 1800070 of the mount's model showed it on an overloaded machine: another wrote to the file after the log's open, a third moved a file onto the name, and the log's first save gave `ESTALE`.
It takes a race, and happened in 3 of 8 tries there. By reading, the periodic save gives up the truncation for an append to the updated file, and the move replaces that file before the append arrives.
