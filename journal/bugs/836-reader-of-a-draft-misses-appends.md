# 836: a reader beside a writer missed appends in ways that other readers do not

**Showed.** A descriptor shows a draft if its process had the file open to write. The fixes of 308, 328, 702, 832 and 833 had passed over those. Such a reader

- got the end of the file in an outage, though more had been saved;
- saw no append once another mount had moved the file, none by `sendfile`, none while an idle writer that is not a log's had it open, and none by `fstat` if it could append too;
- never learned of a rewrite, so that `tail -F` went silent.

**Cause.** A draft followed appends by one lookup of its old name, with a timeout of a second, and only when it was asked.

**Fix.** `draft/following.rs`. It finds the file by `Locate`, and a read waits for the answer. The mount keeps track of its moves unasked, and of its length too if the kernel has cached it. While a writer must meet the appends as a conflict,
the draft stays on its version, and the longer one is only read in its place. `fstat` gives `ESTALE` after a rewrite as it does for a saved version, once no writer is left.

**Test.** The script, `a_reader_beside_a_writer_follows_appends_by_any_call_and_after_a_move` and `a_reader_beside_a_writer_waits_for_the_length_and_learns_of_a_rewrite`.

**A changed test.** The model now lets a draft follow a file that has left its name, and lets a draft that has had a reader show appends that it has not taken in.

**Cost.** A read at the end of such a draft waits out an outage. An `fstat` of a log that is open to read and append takes a lookup each half second, and it is polled as a saved version is.
