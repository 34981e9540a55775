# 924: Python: a block that ended well saved nothing, and one that had failed saved

**Showed.** By running some eighty variants of [209](209-python-close-saves-nothing.md). (1) A helper wrapped the file of a `with` block in a `TextIOWrapper`, which was collected. The block then ended with no error, and only a warning said that nothing was saved.
(2) An `ExitStack` raised an error that one of its own exits had swallowed, and did not save. (3) It saved a text file although an earlier exit had raised. (4) Through `simplecache` or `filecache`, a block that raised replaced a good file by half of one.

**Cause.** (1) A finalizer's close discarded the file, and a second close does nothing. (2, 3) Only the `with` around the stack was looked at. (4) fsspec's local copy uploads itself in any close.

**Fix.** (1) A finalizer's close leaves the file open. Whoever else has it may close it, and the warning comes when the file itself is collected. (2, 3) An `ExitStack`'s frame says what it is passing on. (4) `put` refuses such an upload, removes the half from the cache, and raises the block's error.

**Test.** `test_a_wrapper_that_is_collected_leaves_the_file_to_its_block`, `test_an_exit_stack_counts_as_the_blocks_that_it_stands_for`, `test_a_block_that_raises_saves_nothing_through_a_cache`.

**Cost.** None.

**No promise is broken** by two more. `fsspec.open("zip://a::tidewater://b", "wb")` leaves its archive to be closed by a `__del__`, so it is never closed, is not saved, and warns. A transaction of fsspec's `DirFileSystem` does not reach the file system below it, whichever that is.
