# 3109: a grant on a moved file looked for the newest version twice

**Found by** the author of the fix of [2598](2598-sqlite-was-told-malformed.md), which left it.

**How it showed.** Another mount moved a file, and rewrote it before and during a grant. Two descriptors of the holder then showed two versions. With a pause between the two looks, the second could come after the lease had lapsed.

**Cause.** A draft distrusted what the grant had found unless that had the draft's own name, in case this mount had renamed it since.

**Fix.** A draft notes when it last changed its name, and takes whatever was found after that. It costs nothing, and saves a lookup.

**Test.** `3109-grant-on-a-moved-file-shows-two-versions.py`. It uses the 250 ms for which a grant waits for a stranger's reader, eight times over. A starved machine can miss that window, and the script then passes.
