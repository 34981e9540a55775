# 325: an unlink or chmod after a save with an unknown outcome did nothing

**Showed.** The first save of a file timed out and was applied later. An unlink or `fchmod` then returned 0, and the file or its mode stayed.

**Cause.** The draft still took its file for unlisted, and so changed only itself.

**Fix.** An unlink, a rename and a change of attributes first settle the save that is in doubt, and give `EROFS` if they cannot.

**Test.** `325-unlink-after-unknown-save-removes-nothing.py` and `325-chmod-after-unknown-save-is-dropped.py`.

**Cost.** Those calls are refused for as long as the doubt lasts.
