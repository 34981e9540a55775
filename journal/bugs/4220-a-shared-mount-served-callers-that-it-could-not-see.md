# 4220: a shared mount served callers that it could not see

This is the part of 3107, 952, 3423 and 4003 that one rule ends.

**Cause.** Root's mount without `CAP_SYS_PTRACE`, which is Docker's default, sees no other user's system calls, descriptors or exit status. It served all of them by the guesses that are meant for a rare `sudo`.

**Fix.** A mount that other users can write to does not start without that capability, and says what it lacks. A read-only mount saves nothing and has no write to answer, so it starts. So does one user's mount, which sees that user's descriptors.

**The option that lost.** A warning in the log would have left the wrong answers.

**Cost.** A user other than root can pass `--allow-other` only with `--read-only`. A container needs `--cap-add SYS_PTRACE`. The tests of untraced callers now use one user's mount.

**Test.** `4220-shared-mount-serves-callers-that-it-cannot-see.py`.
