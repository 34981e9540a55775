# 601: a log with an unanswered append did not ride out a cut of over ten minutes

**Showed.** Known from an earlier run, in which 9 of 16 logs lost their later lines.

**Cause.** The cluster forgets an answer after ten minutes. The draft then went on only if the file was unchanged, which it is not if the append was applied.

**Fix.** The writer looks in the file for what it sent: for its id, or for an extent of the same bytes if they were too few to have one. Another writer's append
of the very same short bytes in that time is taken for its own.

A real cut of eleven minutes showed that the first version of this locked the draft's outline twice, and hung. No quick test reaches that code.

**Test.** `a_save_whose_answer_is_forgotten_is_found_in_the_file` in the simulator.

**Cost.** None.
