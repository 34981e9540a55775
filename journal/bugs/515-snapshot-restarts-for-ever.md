# 515, first cause: a learner pulled one snapshot again and again

**Showed.** Seed 174 of the simulator, once consensus messages had become a few bytes longer: a learner never caught up under load.

**Cause.** A snapshot went at one chunk a round trip, however wide the link. The log was cut past it, and the leader then dropped it and began another.

**Fix.** One pull brings up to four chunks, within the link's window. A snapshot that is under way is finished even if the log has been cut past it, so the learner at least moves on.

**Test.** `a_snapshot_is_not_limited_to_one_chunk_a_round_trip` and `a_follower_that_the_log_outruns_still_gets_each_snapshot_whole`. The older scenarios of slow snapshots set `chunks_per_pull: 1`, which keeps their pace.

**Cost.** A chunk says whether another follows. The two other causes of 515 are [mended apart](515-a-lost-read-and-a-disk-left-out.md).

**The three seeds** that first showed 515 are now tests, and pass, which proves little: any change deals other cards. Each cause has a scenario of its own.
