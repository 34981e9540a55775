# 984: a mount that may not trace a shell lost its line in an outage

The mechanism of this fix has gone. [Private files and streams](../private-files-and-streams.md) has the rule that holds now, and what became of the tests.

**Showed.** By reading the fix of 322, and then with a mount without `CAP_SYS_PTRACE`. Under Yama, a mount that is not root's may trace no caller's system calls.

**Cause.** Only the system call shows whether a close's error reaches anybody. Where that could not be seen the caller was taken to have been told, and its lines were taken back.

**Fix.** Such a log's lines are saved after the outage, and its close gives `ETIMEDOUT`, so that nobody hears "refused" of bytes that arrive.

**Test.** `984-unseen-shells-line-is-lost-in-an-outage.py`.

**Cost.** On such a mount a program that does check its close of a log gets `ETIMEDOUT` in place of `EROFS` or `ENOSPC`, and must look before it writes again.
