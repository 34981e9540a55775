# A sibling's lock made a reader mix two versions

**Found by** a tester of the mount's fixes. A parent had a file open to append. One child read it, another client replaced it, and a second child ran `flock -s FILE true`.

**Cause.** Descendants share their writer's draft, and a grant moved the draft with all its opens.

**Fix.** When a grant moves a draft to a rewrite, it takes along the opens of the locking process, those of the process that opened the locked descriptor, and those that hold a lock themselves.
The others are left behind as after an append ([2547](2547-reader-beside-an-appender.md)), until a grant of their own. The random model now demands this.

**The option that lost.** Giving a clean draft only to its writers would undo [1913](1913-child-missed-its-parents-pages.md), where a child must share its parent's pages.

**Cost.** A reader that is left behind gets an error from `sendfile`, and `SIGBUS` from a mapping.

**Test.** `2731-siblings-shared-lock-makes-a-reader-mix-two-versions.py`.
