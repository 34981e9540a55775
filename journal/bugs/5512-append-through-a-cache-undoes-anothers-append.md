# 5512: an append through fsspec's caches undoes another's

**Open.** No fix has been tried.

**Found by** the review of b8b6e82a, in a caveat of python.md.

**Shows.** A file is read through `filecache`, and another client appends a line. An append through the cache then succeeds, and that line is gone (Y8). The replaced version stays in the history.

**Cause, by reading.** The cache appends to its local copy, and puts the whole file at the close. The package sees only a `put`.

**Fix left to try.** Refuse the append. The package [changes nothing in fsspec](../../docs/using/python.md#fsspecs-caches), so it would have to tell a cache's `put` from any other.

**Test.** `5512-append-through-a-cache-undoes-anothers-append.py` is expected to fail.
