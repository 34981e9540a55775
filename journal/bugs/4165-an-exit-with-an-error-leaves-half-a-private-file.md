# 4165: an exit with an error leaves half a private file (open)

**How it shows.** A program writes half of a file, and exits with 1. The half is saved.

**Why no fix.** A test runner that writes its whole report and exits with 1 makes the same calls, and an exit is its close. Most programs that fail also close the file on their way out, as Python's `with` does, and that close must save before the exit code exists.

**Test.** `4165-exit-with-an-error-leaves-half-a-private-file.py`, an expected failure.
