# 3038: the mapper of a cache omitted keys in an outage

**Found by.** A tester of the clients and connectors.

**Showed.** With the metadata nodes down, `getitems(keys, on_error="omit")` through a cache gave no keys.

**Cause.** fsspec's mapper omits a key for any error.

**Fix.** The hook of 2030 raises the error again as that call returns too.

**Test.** `3038-mapper-of-a-cache-omits-keys-in-an-outage.py`.
