# 1101: Python: a write through two caches raised `TypeError`

**Showed.** With `simplecache::filecache::tidewater://…` or any other pair, each close, `rm` and `mv` raised `TypeError`, and changed nothing.

**Cause.** A cache passes on the calls that it has no method for, and looks in the `__dict__` of the file system below. If that is a cache too, it passes on `__dict__` itself, and the first gets our class's functions, unbound.
With three caches it gets fsspec's generic methods, whose `mv` copies and whose `rm` follows links.

**Fix.** Above our file system, a cache asks the cache below it for such a method.

**Test.** `test_stacked_caches_pass_calls_on_to_our_own_methods`. The other tests of caches in `test_caches.py` run on two and on three as well.

**Cost.** None.

**Not changed.** As above any file system, `blockcache` cannot read from a cache of whole files, and a transaction of the inner cache does not take the files of the outer.
