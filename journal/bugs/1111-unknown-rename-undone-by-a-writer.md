# 1111: a writer undid half of a rename that had ended with `ETIMEDOUT`

**Showed.** In a review of [1032](1032-paused-rename-leaves-its-writer-behind.md). A process had `file` open with `O_TRUNC`, and moved `other` onto it. The move was applied, and a cut kept the answer back. The close then
overwrote the moved file, so `other` was under neither name (E4, P1). After such a removal the close brought the name back.

**Cause.** 1032 put a draft's name in doubt only if the call had succeeded. Any error was taken for a refusal.

**Fix.** The doubt begins before the request is sent, and only an answer ends it. It covers the caller's new file at the target too, which may then be saved only while that name is free.
A truncating save in doubt looks under both names of the rename, and goes to the one that holds its file.

**Test.** `1111-rename-of-unknown-outcome-is-undone-by-a-writer.py`.

**Cost.** As in 1032: if neither name holds its file, the writer gets `ESTALE` and its bytes stay in the spool, even where the call was never applied and another machine replaced the file.
The look could be answered from before the rename: see [1211](1211-look-from-before-a-rename.md).
