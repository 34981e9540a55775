# 3161: a `mv` in the primary publishes the start of a cut-off stream

**Found by.** The author of the fix of 2595, which leaves it.

**Showed.** `job > tmp` saved its first half, and its region was then cut off. After the job's end, `mv tmp final` in the primary replaced a good file by that half. The job itself had failed.

**Cause.** The mount cannot reach the primary to mark the file.

**Open, and nothing was built.** The primary could know only if every stream were marked from its first save, with a lease that its mount renews, and a move were refused once that has run out.

**Test.** `mv-elsewhere-publishes-the-start-of-a-cut-off-stream.py`.
