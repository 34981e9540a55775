# 2028: a Python append fails after a rewrite

**Found by** the review of f470ff93.

**How it showed.** Each close raised `ESTALE` if a file from another directory had been moved onto the name since the open.

**Cause.** An append's bytes are recorded at its file's home shard, which was fixed at the open.

**Fix.** The client's `close` stores the bytes again for the new home, and saves those.

**Options that lost.** A tail with extents of several homes would change what is stored. It was not built.

**Cost.** The bytes are read back and written twice in that case.

**Test.** `2028-python-append-fails-after-a-rewrite.py`, and `test_an_append_follows_a_file_that_was_moved_onto_its_name`.
