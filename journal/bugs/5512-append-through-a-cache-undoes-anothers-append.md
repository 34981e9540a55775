# 5512: an append through fsspec's caches undoes another's

**Found by** the review of b8b6e82a, in a caveat of python.md.

**Showed.** A file is read through `filecache`, and another client appends a line. An append through the cache then succeeds, and that line is gone (Y8). The replaced version stays in the history.

**Cause.** The cache appends to its local copy, and puts the whole file at the close. The package sees only a `put`.

**Fix.** The upload is refused with `EOPNOTSUPP`. The package changes nothing in fsspec, so it finds the cache's open file on the stack, as it finds the cause of a close. That covers a close, a transaction and `open_files`.

**Option that lost.** To append the rest of the copy if the file is a prefix of it. The cache tells nobody how long its copy was at the open. So if another has appended the same line, one of the two is lost, and after a rotation the old lines come back.

**Cost.** A program that appends through `simplecache` or `filecache` fails at the close, even as the only writer.

**Test.** `5512-append-through-a-cache-undoes-anothers-append.py` and `test_an_append_to_the_copy_of_a_cache_is_refused`.
