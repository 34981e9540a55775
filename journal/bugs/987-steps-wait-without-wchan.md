# 987: each step of a script waited two seconds on a kernel that does not show who sleeps

**Showed.** With a library that makes every `wchan` read 0, as we believe some kernels before Linux 5.16 do. `for …; do command; done > f` took two seconds for each command. It came with the fix of 815.

**Cause.** A step's first write waits for its job to fall asleep, and there no job ever seemed to.

**Fix.** The mount waits only if `wchan` shows one of its own threads asleep. Otherwise the job is taken to have ended its step, whose output is saved.

**Test.** `987-each-step-waits-on-a-kernel-without-wchan.py`, which also hides `schedstat` and `children`.

**Cost.** None.
