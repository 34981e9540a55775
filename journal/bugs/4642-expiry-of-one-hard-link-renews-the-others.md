# 4642: the expiry of one hard link renewed the others

**Found by** the audit of policies.

**Showed.** One file had five names under an expiry of 6 s. Four went after 7 s, and the last after 15 s.

**Cause.** A file [ages](../policy-expiry.md) from the last change of its entry. When all other names have gone, the last one's entry is rewritten to drop its mark.

**Fix.** Such an entry keeps the time that it had aged from. Any other write clears it.

**Cost.** It takes format level 3.

**Test.** The regression script 4642.
