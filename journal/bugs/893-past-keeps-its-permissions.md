# 893: `--at` reads a file that `chmod` has closed since (open)

**Showed.** Another user's credential read a file of mode 600, with a time from before the `chmod`.

**Cause.** A read of the past is judged by the permissions of its time alone.

**Not fixed, and not tried.** The node would have to find the file as it is now, through any moves, and check the way to it too. `Locate` can do that for one file, but a listing gives the ids of all of its files.
Whoever learnt an id while the file was open to them keeps it anyway, since storage nodes know no owners.

**Test.** `past-is-read-with-the-permissions-of-its-time.py`.
