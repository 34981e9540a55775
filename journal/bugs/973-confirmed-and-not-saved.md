# 973: four more calls returned 0 for a change that was not saved

**Showed.** Among 62 variants of [302](302-truncation-confirmed-but-never-saved.md), [305](305-o-sync.md), [335](335-large-append-torn.md) and [985](985-fsync-through-a-reader.md).

| Call | Cause | Fix |
|---|---|---|
| `ftruncate` to the size that its descriptor showed, after another had changed the file | It left nothing to save, so no save met the conflict. | It looks the file up, and gives `ESTALE` as any other size would at the close. |
| `fsync` through a reader, after the writer's draft had failed, or of a log that a stranger on the mount writes | It saw only the sound drafts of its caller's kin. | It gives the draft's error, and saves any log. |
| `fsync` through an earlier open, when the process had written through one that followed another's save | It saw only its own draft. | If that has nothing to save, it saves the process's changes in the others. |
| An `O_SYNC` append that the kernel cut short, at a bad address or the limit on a file's size | The mount waited for its other pieces. | A short piece of one buffer is the last. |

**Test.** `973-call-returns-0-and-its-change-is-not-saved.py`. The mount's model has the first and the third rule.

**Cost.** A lookup for an `ftruncate` that changes nothing. Where `fs.fuse.max_pages_limit` has been lowered, a large append can be saved in pieces.
