# 2411: a voter with a hung disk kept the others from electing

**Found by** the review of f470ff93.

**Showed.** One voter's disk hung while another was down. Up to 113 s after that one was back, some shards had no leader.

**Cause.** A pre-vote needs no sync. The hung voter won one after another, and raised its term each time. That doubled the others' waits, and each pre-vote restarted them.

**Fix.** A voter does not stand while its term waits for the disk. So a hung one stands once at most.

**Option that lost.** Not restarting the wait for a pre-vote. Voters take turns by that wait, so split votes would be more common.

**Cost.** A voter with a slow disk stands a sync later after a new term.

**Tests.** `a_voter_whose_log_hangs_does_not_keep_the_others_from_electing`; `2411-voter-with-a-hung-disk-keeps-the-others-from-electing.py`.
