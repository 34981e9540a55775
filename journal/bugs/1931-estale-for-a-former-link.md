# A cached `stat` of a former hard link gave `ESTALE`

**Found by** the review of f470ff93.

**How it showed.** With `--cache`, `tar --remove-files` removed one name of a file, and got `ESTALE` for the other.

**Cause.** The kernel had been lent the name before the link. A lookup of a linked file lent nothing, but also left the record of that old loan, so the mount doubted even a name that it had just looked up.

**Fix.** Such a lookup renews the record, as any other that lends nothing does. Emptying the cache at each unlink of a linked name was not needed. It costs nothing.

**Test.** `1931-cached-stat-of-a-former-hard-link-gives-estale.py`.
