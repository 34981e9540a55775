# 5010: a `put` that a cut refused kept its room for a day

**Found by** the review of b8b6e82a.

**Showed.** In a cut each `put` stored all its bytes, was refused, and exited. Fifteen tries filled the region, which then refused new files long after the cut.

**Cause.** A writer never asked whether the primary was in reach before it stored blocks, and giving them up needs the primary.

**Fix.** Nodes already post to their clients whether they are cut off, which only the mount heeded. Every writer now does, before its first block, and in `expect`. Good news costs no request.

**What is refused, and what not.** A file that is being closed, one whose length was announced, and one that was opened in the cut, within the last 30 s ([6080](6080-an-upload-from-before-a-short-cut-was-lost.md)). Any other may be a job that has computed for hours and will close after the cut, so it stores its blocks as before.

**Options that lost.** To refuse every first block would let a cut of three seconds destroy such a job's output. To let a writer erase its own blocks without the primary would let it erase a saved file.

**Cost.** A file of more than a span that is opened and written in a cut fails at that write, though a close after the cut would have succeeded. An upload that was under way when the cut began still keeps its room if its process ends in the cut.

**Test.** `storage/5010-*.py`.
