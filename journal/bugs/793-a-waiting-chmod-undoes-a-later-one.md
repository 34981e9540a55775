# 793: a `chmod` that waited for the save undid a later one from another mount

**Showed.** `793-waiting-chmod-undoes-a-later-one.py`. It came with the fix of 401.

**Cause.** The save carried the new mode, and nothing of when it had been asked for.

**Fix.** An entry counts how often its mode, owner and group have each been set. The save carries the counts that the waiting change saw, and the shard leaves alone what has been set since.
To compare the modes would not do: a `chmod 600` of a file that still has mode 600 must count too.

**Test.** That script, and `793-waiting-chmod-gives-way-only-to-a-later-one.py` for the other orders and attributes.

**Cost.** Three small numbers in each entry and in a save, on the wire and on disk.
