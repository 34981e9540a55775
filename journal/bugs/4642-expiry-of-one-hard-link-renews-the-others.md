# 4642: the expiry of one hard link renews the others

**Open.** It makes files late, and never early.

**Shows.** One file had five names under an expiry of 6 s. Four went after 7 s, and the last after 15 s. `policy show` moves such a name to the end of its list.

**Cause.** A file [ages](../policy-expiry.md) from the last change of its entry, and the removal of one name rewrites the entries of all others. So only the removals that were decided together succeed, and the rest begin again. At worst each name takes the whole time.

**What a fix needs.** A time in the entry that the removal of another name leaves alone. That is a change of the stored format, and was not tried.

**Way out.** Use `cp`, which shares the bytes too, or remove such trees with `rm -r`.

**Test.** `4642-expiry-of-one-hard-link-renews-the-others.py` is expected to fail.
