# 6063: a swap stranded a waiting log, and `mv` published its start

**Found by** a tester of [the swap that waits](../mount-replace.md), which caused it. No release has had it.

**How it showed.** The last lines of `job >> tmp` waited for room in a quota. The swap followed the job's exit, and `mv tmp final` on the new mount published the first line. A later line could also be saved before one that waited for the end of a cut.

**Cause.** The new mount takes up a waiting stream only once the old one has ended, and serves before that.

**Fix.** A mount that has a successor keeps itself busy from a failed close until the stream is saved, as for [6064](6064-swap-after-a-mappers-exit-lets-mv-publish-zeros.md).

**Cost.** A stream that waits for the primary or for room holds the swap up. A mount of 0.3.0 does not say that it has one, so the swap does not wait for those, and both symptoms can show for some seconds after it.

**Test.** `6063-swap-strands-a-waiting-log-and-mv-publishes-its-start.py`.
