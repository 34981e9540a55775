# A rename published a linked log without its end

**Found by** a tester of the fixes.

**How it showed.** Another mount linked `tmp`, and its writer renamed it over a good file. The rename returned 0 without the last lines.

**Cause.** [The fix of 1923](1923-link-got-anothers-eperm.md) ignored the save's refusal for every caller.

**Fix.** Only a stranger's call ignores it. That of a writer or its descendant, or any once the writers have gone, gets `EPERM` and sets the lines aside. Refusing until the link goes would stop a rotation for good.

**Cost.** Such a rename has to be repeated.

**Test.** `2601-rename-of-a-linked-log-publishes-it-without-its-end.py`.
