# 604: Python: half a file, a transaction that is not atomic, and an outage that looks like absence

What is left of this is **not fixed**. It is a stated limit, in [limits.md](../../docs/limits.md).

**Showed.** Five cases. (1) An `async with` that raised saved half a file. (2) So does a stream of pyarrow that is only collected. (3) A transaction that fails at its end keeps the files before the failure. (4) In an outage a mapper's `getitems(on_error="omit")` said absent, and (5) so does `simplecache`.

**Cause.** (1) The frame waits in another instruction than a plain `with`. (2) pyarrow's destructor calls `close`. (3) Files are saved one by one. (4) and (5) fsspec takes any error for absence.

**Fix.** (1) The instruction is recognised. (4) `cat` raises an outage even when it is asked to return errors. A close while the interpreter shuts down does not save.

(2) Only pyarrow's buffered and compressed streams do it, from a destructor in C++. Python's stack cannot tell that from the close of `write_dataset`, nor can the instruction that the caller is at: a stream that goes when a function returns finds it at a call.
The native stack can, since it has Arrow's `CloseFromDestructor`. That close is now a finalizer's ([924](924-python-wrappers-and-stacks.md)). Where the C library has no `backtrace`, it saves as before.

(5) Nothing that is raised gets past the bare `except` in fsspec's classes, so `_layers.py` replaces those methods, for our file system only: `exists`, `isfile`, `isdir` and `cat` of the caches, and a mapper's `del` and `clear`.

(3) A transaction first stores the bytes of all its files, and checks each name, its directory and the permissions against the primary's present. Only then does it save the first. An error after that has a note of how many were saved.

**Test.** `test_an_async_block_that_raises_saves_nothing`, `test_a_stream_of_pyarrow_that_is_only_collected_is_not_saved`, the three of outages and the one of a transaction in `test_faults.py`, `test_a_transaction_that_fails_saves_none_of_its_files`, `test_a_transaction_foresees_what_would_fail_it`.

**Cost.** A transaction of several files takes two reads for each, and outside the primary a round trip to it. With pyarrow loaded, each close walks the native stack.

**What is left:** a transaction is not atomic, which fsspec does not promise either ("semi-atomically"). A kill, an outage or another writer between two of its saves leaves the earlier files. `test_a_transaction_that_loses_a_race_keeps_its_earlier_files_and_says_so` requires what does happen.
No client can mend that: one that is killed or cut off can undo nothing, and readers have seen the files by then. It takes an operation of the cluster that saves any number of names, which is a new feature.

A second look found no way either. Each `Op` of `tree` saves at most one name, and only the move of a directory shows many files at one instant. Three ways around that were thought through, and none was built:

- **Stage the files in a directory, and move that.** It serves only files that make up one new directory, which the README's advice covers already. To swap a copy for a directory that exists drops what others save there meanwhile.
- **Claim or lock every name first.** That narrows the race with some other writers. It does nothing about a kill or an outage, nor about a reader between two saves.
- **Undo the earlier saves after a failure.** That would pass the test, and be no more atomic. The undoing fails in the same outage, and could take away what another writer has built on those files.
