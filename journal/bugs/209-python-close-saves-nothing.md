# 209: Python's `close` returned, and saved nothing

**Showed.** After `sys.exit(0)` in a `with`, a closed generator, a `finally` in a `@contextmanager`, a compressed file without `with`, and a zip file system.

**Cause.** Any exception that passed an `__exit__` counted as a failure, and `close` then discarded in silence. fsspec's codecs and its zip file system never close the file below them.

**Fix.** A `close` saves or raises. The program's own `sys.exit(0)` and its own `finally` save. A close that cleans up after an error raises that error again. A block that ends with no error, but not by the program's choice (a closed generator, an exit from a signal's handler), raises `ECANCELED`: saving there could replace a good file by half of one. Each codec is wrapped, for our files only, so that it closes its file, and the last flush of `ZipFileSystem.close` counts as a close.

**Test.** `209-python-close-succeeds-and-saves-nothing.py`, and `python/tests/test_writing.py`.

**Cost.** An `__exit__` that closes a file after an error is cut short there, as by any close that fails. A close by a finalizer has nobody to tell, and still only warns.

**A hole.** Half a file was saved on a signal whose handler had replaced itself or was a `partial`, and on `sys.exit(0)` after Ctrl-C. A handler is now also known by the frame that it is given:
`test_an_exit_on_any_kind_of_signal_saves_nothing`.
