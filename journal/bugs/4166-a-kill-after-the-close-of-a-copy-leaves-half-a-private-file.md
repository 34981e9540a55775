# 4166: a kill after the close of a copy leaves half a private file (open)

**How it shows.** A writer closes a copy of its descriptor, as `numpy.save` does, writes on and is killed. The name holds what it had written by that close.

**Why no fix.** A close that returns 0 has saved the file. A program that closes its last descriptor but has leaked a copy makes the same calls, relies on that, and may be killed later. To wait for the last descriptor would lose its file.

**Test.** `4166-kill-after-the-close-of-a-copy-leaves-half-a-private-file.py`, an expected failure.
