# 5413: a refused open left a draft that failed later writes

**Found by** the review of b8b6e82a.

**How it showed.** Under `--cache`, root's `tee -a` got `EACCES` seconds after a user's open of that file had been refused.

**Cause.** The second walk of the user's open had begun a draft with that user's rights. Linux then refused the open by itself, and no request came to end it.

**Fix.** A second walk that finds a file which denies the open ends its detour, and begins no draft.

**Cost.** None.

**Test.** `5413-refused-open-leaves-a-draft-that-fails-later-writes.py`.
