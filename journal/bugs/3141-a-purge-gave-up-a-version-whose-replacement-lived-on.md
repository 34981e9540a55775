# 3141: a quota's purge took a version whose replacement lived on in one region

**Found by** the author of the fix of [2502](2502-an-old-version-went-once-its-replacement-moved-by-link.md).

**Showed.** With the west's storage down, a file was replaced, and the new one moved by `ln` and `rm`. `quota purge` took the old version, though the new bytes were in the east alone.

**Cause.** A version may be purged together with its replacement, or after it, since the user has then given up both. But purging a removed name gives nothing up while a link or a copy of it is listed.

**Fix.** Vetting follows a version's heirs anyway. If one of the replacement's is listed, the older version stays until the replacement is in two regions.

**Cost.** Meanwhile that version does not give way to a write either.

**Test.** `3141-quota-purges-an-old-version-once-its-replacement-moves-by-link.py`.
