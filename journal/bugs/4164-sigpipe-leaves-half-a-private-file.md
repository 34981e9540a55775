# 4164: SIGPIPE leaves half a private file (open)

**How it shows.** `train | head` replaces a checkpoint by half of one, if the program prints while it writes.

**Why no fix.** In `job | tee f | head`, SIGPIPE is how `tee` is meant to end, and `f` must be saved. Both programs write to a file and die in a write to a pipe, with the same calls and lengths. Telling them apart by name and by how much they had read was built, and misjudged both ([603](603-tee-and-head.md)).
Nothing can be refused, since the process is dead.

**Test.** `4164-sigpipe-leaves-half-a-private-file.py`, an expected failure.
