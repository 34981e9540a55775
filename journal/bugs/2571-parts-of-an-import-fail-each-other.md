# 2571: parts of an import fail each other

**Found by** a tester of the operator's tools.

**How it showed.** Parts that ran together exited with 1 if a directory had lost an extended attribute.

**Cause.** Each removed it, and the slower took "no such attribute" for a failure.

**Fix.** That answer counts as success.

**Options that lost.** Leaving directories to one part would fail if that part ran first.

**Cost.** None.

**Test.** `2571-parts-of-an-import-fail-each-other-over-a-removed-attribute.py`.
