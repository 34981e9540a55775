# 315: a failed save and then mv replaced a good file by an empty one

**Showed.** `job > $tmp && mv $tmp final` exited with 0 while storage was out of reach, and left `final` empty.

**Cause.** The save failed at the job's exit, where nobody hears of it, and the mount forgot the failure.

**Fix.** For an hour the mount refuses to rename the version that such a close was to replace, with `ECANCELED`. It does the same for an empty version whoever
was told. A log that waits to be saved is saved first.

**A hole in the first fix.** An append made the mount forget, so `job > tmp; echo end >> tmp; mv tmp final` published only the last line (`315-failed-save-then-append-and-mv.py`).
If nobody heard of the failure, the refusal now outlasts appends. It also holds for a file that appends have created under a name that was free, until that file is removed (`315-file-made-anew-cannot-be-moved.py`).

**Test.** `315-failed-save-then-mv-replaces-a-good-file.py`.

**Cost.** Such a file cannot be renamed on that mount until it is written again, or for an hour. Another mount does not know of the failure.
