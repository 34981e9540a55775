# 2014: a collected stream of pyarrow saves half a file

**Found by** the review of f470ff93.

**How it showed.** A job raised with a buffered stream open, and its half replaced the good file.

**Cause.** Arrow's destructor closes the file from C++, which looks like the program's own close. 8ea57a55 had removed the check for that.

**Fix.** The check is back: a close looks for `CloseFromDestructor` in the native stack. It patches nothing.

**Options that lost.** Python's own stack does not show the destructor, and the exception may be over by the time that the stream is collected.

**Cost.** A native backtrace at each close once pyarrow is imported. It depends on glibc, and on the name of one symbol of Arrow's, which the test would miss.

**Test.** `2014-collected-pyarrow-stream-saves-half-a-file.py`, and `test_a_stream_of_pyarrow_is_saved_by_its_block_and_not_when_it_is_collected`, which used to assert the bug.
