# A waiting stream that was shortened died with its mount

**Found by** a tester of the clients.

**How it showed.** A stream cut a byte off its end during a cut, and its mount was killed. The next mount called the spool damaged, and saved nothing.

**Cause.** The spool's file was shortened under a note that still named its old length.

**Fix.** The file keeps the length that its note counts on. The truncation writes a new note, and only then is the file cut. By reading, a write into a waiting stream's saved bytes also left it without a note until the next periodic save. It now gets one before the write returns; that part has no test.

**Options that lost.** Having the next mount accept a short file would hide real damage. It was not built.

**Cost.** A synced note for each such truncation.

**Test.** `2742-waiting-stream-that-is-shortened-is-lost-with-its-mount.py`.
