# 4262: a test of read-ahead counted the scrub's reads

**Found by** a run of all scripts on a busy machine, in which a script of read-ahead exceeded its bound.

**Cause.** The script of 3182, and the one of 1940 that runs it, count what the storage nodes read. A dev cluster scrubs each block once in five minutes, at a moment of its own. Each such block added 4 MiB.
One is enough to fail "runs of pages", and two to fail "pages". On a busy machine a pattern takes longer, and so meets more.

**Wrong guess.** That slow answers brought on hedged reads. A reader's credit for those happens to be 4 MiB too. But the excess was 4,121 KiB every time, and the mount's sockets never received it.

| Scrub period | Runs | With an excess | Most read for "pages", which may take 25,600 KiB |
|---|---|---|---|
| 10 s | 3 | 3 | 32,921 KiB |
| 5 min | 24 | 5 | 24,679 KiB |
| 10 years | 24 | 0 | 20,558 KiB |

**Fix.** The test was wrong. Its cluster now has a scrub period of ten years. Its patterns, its measure and its bound are unchanged, and so is the product.

**Also.** Without the scrub "runs of pages" fetches 1.95 times its bytes, and not four times. Only the other script of 1940 shows that bug.
