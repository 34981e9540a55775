# 2665: after its owner's restore, root's restore lost the group too

**Found by.** A tester of the fixes to restore and permissions. It came with the fix of [2201](2201-restore-undid-a-chmod-and-a-chown.md).

**Showed.** Alice restored a directory whose group she is not in, and got her own. Root removed that and restored the original, which got her group too.

**Cause.** Her copy was the heir, and any difference between an heir and its original passed for a `chown` or a `chmod`.

**Fix.** The pointer to such a copy holds the permissions that it should have had and those that it got. While it has exactly the latter, a restore goes by the former. Reads of the past go by what it has. Files and directories share the rule.

**Options that lost.** Neither was built. Making such a copy no heir reopens 2202. Recognising it by its mode needs nothing stored, but takes a real `chgrp` and `chmod 700` for one.

**Cost.** It needs `finalize`, as heirs do. Any `chmod` of the copy makes its group stand. A copy that is changed and then changed back to exactly what it got counts as unchanged.

**Test.** `heirs::root_restores_a_group_that_the_owner_could_not_unless_she_has_closed_the_copy`, `2665-owners-restore-makes-roots-restore-lose-the-group.py`.
