# 4400: a refused growth published a short file

**How it showed.** In a quota of 1 MB, `cp` of a sparse file of 8 MiB failed at its last `ftruncate`, and the good file was replaced by the first 4 KiB. `dd conv=sparse > tmp; mv tmp final` did the same.

**Cause.** The fix of [4005](4005-growing-a-saved-file-uploaded-zeros.md) refused a growth at the call, but left the draft sound. Before it, the growth passed and the save failed. The wrong guess was that no byte is missing after a refused growth: a hole is part of the contents.

**Fix.** A refused growth counts as a refused write. A stream ends, a log goes on, and a private file is not saved until a change that needs as much room has succeeded.
A later growth makes up for a refused growth, but not for a refused write, whose bytes it would replace with zeros.

**Options that lost.**

- Leaving a refused `fallocate` sound spares programs that go on without the space. But one that empties its output, fails to reserve and exits would replace a good file with an empty one.
- Letting any later write mend the file would let a header, written on the way out, pass for the end of the trouble.

**What is left.** A program that goes on after a refused reservation has its writes refused until that much fits, as before 4005. After `EFBIG`, the next write mends the file if no quota or room forbids the growth.

**Test.** `4400-a-refused-growth-publishes-a-short-file.py`.
