# 3039: import leaves the past of a regrouped link open

**Found by** a tester of the clients.

**How it showed.** A source file with two names was closed by `chgrp` and imported again. The old group still read its bytes with `--at`. So it did after a `chmod`, if one name had been removed too.

**Cause.** [The fix of 2811](2811-import-leaves-a-closed-links-past-open.md) compared only modes, and left alone a copy that had more names than its source.

**Fix.** If the group differs, the old copy's group and others keep only what the source gives to both. A linked copy also counts as this source's if it has the same length and time. Such a copy gets the source's new owner too. A run with `--part` cannot see what the other names stand for, so it asks for both signs: that length and time, and no more names than the source has.

A linked copy that lacks those signs is taken for another file, whose name the source has taken over. Its other names show its bytes anyway, under that file's permissions.

**Cost.** Where one name of a linked file becomes a closed copy of the same length and time, its former links outside the imported tree are closed too, until they are imported again.

**Test.** `3039-import-leaves-the-past-of-a-regrouped-link-open.py`.
