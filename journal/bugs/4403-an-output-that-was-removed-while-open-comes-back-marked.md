# 4403: an output that was removed while open cannot be moved after its restore

**A [limit](../../docs/limits.md).** It came with the fix of 3161.

**Shows.** An output is removed while its job runs, and the job prints no more and exits. `tidewater restore` brings back all of it, but `mv` gives `EPERM` for good.

**Cause, by reading.** The removed version keeps its mark, and a draft without a name announces no ending. That is right if the job has printed more since the removal.

**Why it stays.** The cluster has the same rows whether the job printed more or not, and in the first case the refusal saves `final`. The refusal is loud and changes nothing. Only the mount knows whether the job printed more, and only at the release. By then the version is a row of the history, which no write of a client changes.

| Option | Against |
|---|---|
| A restore or a removal takes the mark off | Remove and restore `tmp` under a running job, and its `mv tmp final` publishes the start. That trades a loud refusal for a wrong answer |
| The mount sends the ending until the file is back | Every scratch file that is removed while open would be polled for the retention period |
| A write that ends the stream of a removed version | This would end it. It needs a new operation, a fact and an effect, and must work in a removed directory. It was not built |

**Way out.** Copy the file.

**Test.** `4403-an-output-that-was-removed-while-open-comes-back-marked.py` demands the refusal, and that a copy can be moved.
