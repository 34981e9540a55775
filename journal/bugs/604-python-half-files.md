# 604: Python: half a file, a transaction that is not atomic, and an outage that looks like absence

**Showed.** Five cases. (1) An `async with` that raised saved half a file. (2) So does a stream of pyarrow that is only collected. (3) A transaction that fails at its end keeps the files before the failure. (4) In an outage a mapper's `getitems(on_error="omit")` said absent, and (5) so does `simplecache`.

**Cause.** (1) The frame waits in another instruction than a plain `with`. (2) pyarrow's destructor calls `close`. (3) Files are saved one by one. (4) and (5) fsspec takes any error for absence.

**Fix.** (1) and (4) are mended: the instruction is recognised, and `cat` raises an outage even when it is asked to return errors. A close while the interpreter shuts down no longer saves, which takes the worst of (2): a job that dies of an exception.

**Test.** `test_an_async_block_that_raises_saves_nothing` and `test_an_outage_never_looks_like_a_missing_file`. The three open cases have tests that are expected to fail.

**Cost.** None.

**Still open.** (2): the destructor's call comes from C++ with no frame of its own, just as those of `write_table` and `write_dataset` do, so the stack cannot tell them apart. (3) needs an operation that saves several files at once, which the cluster does not have. (5) is `except: return False` in fsspec's own class, above this package.
