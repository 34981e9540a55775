# 792: `fchmod` and `close` returned 0, and the mode was lost

**Showed.** `792-chmod-is-dropped-with-a-killed-writers-bytes.py`. It came with the fix of 401.

**Cause.** A mode that lets more users in waits for the save. After another opener was killed there was none, and a closer whose own bytes were all saved was told of nothing.

**Fix.** A change of attributes that waits counts as its caller's unsaved change, so the close gives `ECANCELED`.

**Test.** The script, and a row in `close/tests.rs`.

**Cost.** None.
