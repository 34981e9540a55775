# 793: a `chmod` that waits for the save undoes a later one from another mount

**Open.** It came with the fix of 401. That bug was worse, since it needed no race.

**Showed.** `waiting-chmod-undoes-a-later-one.py`.

**Cause.** The save carries the new mode, and not the one that it was meant to replace.

**Left to try.** Send the permissions that the `chmod` saw with the save, and have the shard drop the change if the file has others by then. That changes the protocol, and has not been tried.

**Test.** The script, which is expected to fail.
