# 2660: a hard link in a closed directory kept a file's owner from its past

**Found by.** A tester of the fixes to restore and permissions. It came with the fix of [2203](2203-chmod-of-a-link-left-a-removed-name-open.md).

**Showed.** Root linked Alice's files into a private backup, and she removed her names. `restore` and `cat --at` then told her "permission denied".

**Cause.** The surviving link was the heir, and the way to an heir was demanded as if the file had been moved there.

**Fix.** The walk notes the links that it passes. For the file's owner, the way is judged at the last name before the first link that she could not have followed when it took over. The link's mode and owner still count.

**Options that lost.** Neither was built. Skipping the way for every owner lets her read a file that root has moved into quarantine. Skipping it for every user who could not reach the link reopens 2203 for `ln f private/f; rm f`.

**Cost.** Other readers still lose the past of such a file. To take a file's past from its owner, root must use `mv` or `chown`, and not `ln` and `rm`.

**Test.** `heirs::a_link_out_of_reach_takes_nothing_from_its_owner_and_a_move_does`, `2660-link-in-a-closed-directory-keeps-the-owner-from-restoring.py`.
