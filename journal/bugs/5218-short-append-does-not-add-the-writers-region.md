# 5218: a short append does not add the writer's region

**Open.** No fix has been tried.

**Found by** the review of b8b6e82a.

**Shows.** After 40 appends of 1,000 bytes from the west to a scratch file of the east, `stat` names the east alone. With 2,000 bytes it names both (J1, J2).

**Cause, by reading.** `namespace/src/rules/policies.rs` takes the writer from the new layout, which bytes that live in the metadata do not have. So does a rewrite that stores no new span.

**Fix left to try.** Take the writer's region from the request.

**Test.** `5218-short-append-does-not-add-the-writers-region.py` is expected to fail.
