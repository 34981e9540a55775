# 6064: a swap just after a mapper's exit let `mv` publish zeros

**Found by** a tester of [the swap that waits](../mount-replace.md), which caused it. No release has had it.

**How it showed.** A job filled a mapped `tmp` of 150 MiB and exited. The swap that had waited for it came at once, and `mv tmp final` on the new mount published the zeros that `tmp` began as.

**Cause.** A mapping that has outlived its descriptor is saved after the exit, and only its own mount makes later calls wait for that. Linux calls the mount idle meanwhile.

**Fix.** From a page's write-back until its save, a mount that has a successor keeps itself busy. One of 0.3.0 is unmounted only once it has answered every request.

**Cost.** A container that keeps unsaved pages in the old mount holds the swap up.

**Test.** `6064-swap-after-a-mappers-exit-lets-mv-publish-zeros.py`.
