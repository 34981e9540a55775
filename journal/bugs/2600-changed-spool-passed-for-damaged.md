# A waiting stream that updated its header was lost with its mount

**Found by** a tester of the fixes.

**How it showed.** A stream waited in an outage, changed a spooled byte, and its mount was killed. The next mount took the spool for damaged, and saved nothing.

**Cause.** [The checksums](1903-spool-gave-zeros.md) of 8a072d8f were sealed into the note, and the file changed under that.

**Fix.** Before a piece first changes, the note is replaced by one that has no checksum for it. The next note has one again. A note with the new checksum would be wrong until the write had ended.

**Cost.** One more note for each such piece between two saves. After a kill that piece is not checked.

**Test.** `2600-waiting-stream-that-updates-its-header-is-lost-with-its-mount.py`.
