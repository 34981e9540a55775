# 2503: `sync --contents` succeeded for a copy that was moved by link and unlink

**Found by.** A tester of the core.

**Showed.** It exited with 0 while all storage nodes of the only other region were down.

**Cause.** The client knows a shared record only by the tail of one version. Once that version was purged, its home answered that nothing was left to lose, though the link still had the bytes.

**Fix.** The client holds its instant until the wait has ended, so the version is not purged. A hold can lapse, so it then checks that each such tail is still there, and otherwise lists the path again.

**Options that lost.** Answering "not copied" for a purged tail would make the wait fail for a file that is really gone. It was not built.

**Cost.** One more call for each file that shares bytes. While the wait lasts, nothing that is removed meanwhile is pruned, as during any long walk.

**Test.** `2503-sync-contents-succeeds-for-a-copy-that-moved-by-link.py`.
