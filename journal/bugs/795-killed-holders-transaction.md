# 795: a parent committed half of its killed child's SQLite transaction

**Showed.** Parent and child each had a connection on one mount, and the child was killed after it had spilled pages. With `synchronous = off` the parent's next commit
saved 48 of the child's 50 updates. With the defaults the parent read them, once another mount had rolled the journal back.

**Cause.** The two share a draft, and a grant passed over any draft with unsaved bytes.

**Fix.** A grant drops unsaved bytes that only killed processes have left, if one of those had opened the file itself. Nobody could have declared them whole. Logs are left alone.

**Test.** The script. The model has the rule.

**Cost.** Those bytes are not kept in the spool, and a `chmod` that was waiting for their save goes with them.
