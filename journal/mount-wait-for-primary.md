# Waiting out an outage

## The problem

Outside the primary a checkpoint got `EROFS` 2.7 s into a cut, so a cut of 3 s failed every job that wrote one. P5 says that writes are refused, and some jobs want to hear that, so waiting is an option.

The hard part is that Linux locks a directory during a create, a removal or a rename. To wait there would stop every listing of it for the whole outage, and P5a says that reads go on.

## Where a call can wait

| Option | Verdict |
|---|---|
| In the client's retry loop | It cannot know which locks the kernel holds |
| At the directory's lookup, whenever an outage is known | The first lookup of a name holds the lock above it, and the mount cannot be sure that a lookup is not the first. It misses a cut that begins during the call, and a directory that `--cache` keeps |
| **Refuse with `ESTALE`, and wait at a lookup of the second walk** | Chosen. The kernel has only just passed that name, so it holds no lock. It walks again even through kept names, and whenever the refusal came |

Neither loser was built. A path that names no directory has no lookup in its second walk either, and gets `EROFS` then. That is the stated limit.

An open, a write and a change of a file's attributes hold no directory's lock, and wait where they are. A close or an `fsync` repeats its save, also after an unknown outcome, which the next save settles anyway.
It lets go of the draft meanwhile: a rename would wait for that under the directory's lock, and each child of the writer flushes the file.
A rename or a `mkdir` whose outcome is unknown is not repeated, since the mount does not keep its request.

## Signals

The kernel offers an interrupt for every signal, and the usual answer is `EINTR`. That is wrong twice. Python takes `EINTR` from `close` for success, so a checkpoint would be lost in silence. And any timer or child's exit would end the wait.
So the mount looks at the caller's pending signals ten times a second. One that kills or asks to stop ends the wait, with the error that the call would have had.

## What was seen

In an audit of 50 s with three cuts, all 112 calls on the waiting mount succeeded, and the longest took 4.8 s. Other clients got 27 `EROFS` and 6 `ETIMEDOUT`. No outage longer than seconds was tried.
A waiting call asks a node of its own region twice a second. What 40,000 such mounts cost a cut-off region was not measured.
