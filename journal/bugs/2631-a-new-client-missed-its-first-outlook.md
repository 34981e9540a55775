# 2631: a new client missed that there are quotas

**Found by** a tester of the fixes to quotas, and as 2606 by a tester of the fixes to the mount. f470ff93 has it too.

**Showed.** On a quarter to a third of new mounts no `write` was refused for a quota, so a job that ignored its close exited with 0 and saved nothing. It also failed the script of 1919 once.

**Cause.** A node posts its outlook as soon as a connection opens. The client began to listen only after its first call had been answered.

**Fix.** The client listens before it dials.

**The option that lost.** A mount could ask for the outlook until it has one. That was written and never built: it would have left gateways and Python as they were.

**Cost.** None known.

**Tests.** `every_new_client_hears_that_there_are_quotas`, and the scripts of 2606 and 2631.
