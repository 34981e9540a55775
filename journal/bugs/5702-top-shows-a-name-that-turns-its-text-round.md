# 5702: Top shows a name that turns its text round

**Open.** No fix has been tried.

**Found by** the review of b8b6e82a.

**Shows.** The directory `a<U+202E>fdp.exe` reads `aexe.pdf` (X10). Files spells the character out.

**Cause, by reading.** `/api/top` sends the client's `Top` as it is, and not through `names::visible`.

**Fix left to try.** Send its paths as labels.

**Test.** `5702-top-shows-a-name-that-turns-its-text-round.py` is expected to fail.
