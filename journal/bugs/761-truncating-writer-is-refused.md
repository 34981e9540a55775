# 761: a truncating writer is refused if another has appended since its open

**Showed.** Promise M5 says that the first save after `O_TRUNC` replaces whatever is there. Since the fix of 314 it gives `ESTALE` if another writer has
appended to the file or updated it since the open, or if a file that was written in that way has been moved onto the name.

**Cause.** M5 and P1 cannot both be kept. A opens with `O_TRUNC`. B appends a line, and its close returns 0. A writes and closes. By M5 the file now holds only
A's bytes. By P1 it holds B's line, since nobody has asked to be rid of that: A's only request came before the line was written. No contents satisfy both.

**Fix.** None: P1 comes first. These would not keep both either:

- To save the truncation at the open, as a local disk does, leaves an empty file if the writer is killed, and A's later save meets B's line all the same.
- To put B's line after A's bytes is what we do for a log or a bare truncation. That does not replace it, and would garble any other kind of file.
- To refuse B's append breaks the other half of M5, by which all machines' lines arrive.

**Test.** `truncating-writer-is-refused-after-an-append.py`, which is expected to fail. It cannot hold while `earlier-truncation-wipes-out-later-saves.py` does.

**Cost.** The refused writer's bytes are only in the spool, and a shell does not report a failed close.
