# 2872: `admin replace` took a mistyped name for done

**Found by** the review of f470ff93, as a lead.

**Showed.** `admin replace east-mtea-1 east-meta-2` exited with 0.

**Cause.** An old node that is not in the map was taken for one that an earlier run had removed.

**Fix.** As in `remove`, the deployment's directory must have issued a credential in that name. Away from that directory nothing records former names, and the command says only that there is no such node.

**Options that lost.** Always failing: a run that was killed after its last step could not be run again.

**Cost.** None.

**Tests.** `2872-replace-takes-a-mistyped-name-for-done.py`.
