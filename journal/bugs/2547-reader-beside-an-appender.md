# A reader beside an appender mixed two versions

**Found by** a tester of the clients.

**How it showed.** A process had a file open to append and to read. Another client replaced it. After the next append the reader went on in the new version, at its old offset.

**Cause.** Both opens share a draft, and an append takes the draft to whatever version it lands on.

**Fix.** If that is a rewrite, the read-only opens keep the old version. One that polls its end gets `ESTALE` at the fourth read. An open that can write too, and has read, gets `ESTALE` for its reads. A lock or a truncation unites them again. The model now demands this.

**The option that lost.** `ESTALE` for every reader is less code, but a reader is promised its version.

**Cost, and what is left.** `fstat` names no descriptor, so it shows such a reader the new length. Its mappings and `sendfile` fail for pages that are not cached.

**Test.** `2547-reader-beside-an-appender-mixes-two-versions.py`.
