# 516: a restart put off the suspension, so a later reboot stopped the primary

> Suspension was deleted, and storage nodes no longer witness voters: see [the durable mark](../durable-mark.md). The files and tests named here are in 06cc586.

**Showed.** `restart-puts-off-the-suspension-so-a-reboot-stops-the-primary.py`: one voter had been dead for 62 s, and was not suspended in the groups that a restarted node led.

**Cause.** Each process counted the silence from its own start.

**Fix.** Voters tell each other how long the others have been silent, and store that with each write of the log. A process goes on from the highest count, for a node that it has never heard itself.

**Why it is safe.** The count only says when a suspension is proposed. [Its safety](../suspension.md) does not rest on time.

**Test.** The script, and `restarts_of_the_others_do_not_put_it_off`.

**Cost.** A few bytes in envelopes and in the log's header while a voter is silent. Time for which both of the others are down is not counted.
