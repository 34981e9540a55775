# 3101: a child's first touch of a mapping let its parent's outdated update undo a save

**Found by** a fixer of the mount, from a tester's lead.

**How it showed.** A parent read a counter through `O_RDWR`, and another client saved a new value. A child then touched its own mapping of the file. The parent's increment of the old value was saved over the new one, with no error.

**Cause.** The first touch takes a claim, which is an exclusive lock, and moves the draft to the newest version. The fix of [2736](2736-a-childs-lock-let-an-update-undo-a-save.md) had taught only explicit locks to leave relatives behind.

**Fix.** A claim and a grant now move a draft by one function. The parent's write gives `ESTALE`.

**A failed attempt.** I first kept any draft that had been read on its version. `a_strangers_mapping_is_refused_while_the_file_is_claimed` then failed, rightly: a process that has looked at a file while another had the claim must get that other's bytes with its own claim.

**Cost.** That of 2736: a relative that has read the old version must lock or open the file again before it writes at an offset.

**Test.** `3101-first-touch-of-a-mapping-lets-an-update-undo-a-save.py`.
