# 4403: an output that was removed while open cannot be moved after its restore

**Open.** It came with the fix of 3161.

**Shows.** An output is removed while its job runs, and the job prints no more and exits. `tidewater restore` brings back all of it, but `mv` gives `EPERM` for good.

**Cause, by reading.** The removed version keeps its mark, and a draft without a name announces no ending. That is right if the job has printed more since the removal.

**Way out.** Copy the file.

**Test.** `4403-an-output-that-was-removed-while-open-comes-back-marked.py`.
