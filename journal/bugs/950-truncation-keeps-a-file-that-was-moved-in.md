# 950: a truncating writer's file got the bytes of another file

**Showed.** A opened `f` with `O_TRUNC`. B made `g` by appends and moved it onto `f`. A's close left A's bytes followed by all that had ever been appended to `g`: a file that nobody wrote.
A restored version did the same. The fix of 761 caused it.

**Cause.** An entry counted its appended bytes, but not under which name they had been appended.

**Fix.** An entry keeps the length that it had when it was last moved. To a writer that had opened another file, those bytes are one overwrite, which it replaces as M5 says,
and only later appends are kept. A writer whose own file was moved still keeps all appends since its open. A restored version counts as one overwrite.

**Test.** `950-truncating-writer-replaces-a-file-that-was-moved-in.py`, and the mount's model.

**Cost.** A number in each entry, on the wire and on disk.

**Limit.** A log or a bare truncation leaves a file that was made by appends and moved in as it is, and the log's lines go after it, as before.
