# 2535: a mapper takes unreadable keys for missing

**Found by** a tester of the clients.

**How it showed.** At an expired `at`, `getitems(on_error="omit")` left out the keys that had changed since.

**Cause.** fsspec drops every key whose read fails. We raised only for an outage.

**Fix.** Our mapper omits only what is missing, and raises any other error.

**Options that lost.** Raising in `cat` would also change `on_error="return"`.

**Cost.** None.

**Test.** `2535-python-mapper-takes-unreadable-chunks-for-missing.py`.
