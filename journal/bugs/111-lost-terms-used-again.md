# 111: a region forked unnoticed after the primary was restored and rebooted

**Showed.** `111-region-forks-unnoticed-after-the-primary-is-restored.py`: west kept another tree, while `status` and `sync` said that all was well.

**Cause.** Voters that are rolled back and rebooted know of no loss, so they skipped no terms. New entries got the terms and indexes of lost ones.

**Fix.** A survey ends with a leap unless most voters report that they are sure of their logs, and so does every `vouch` in a group without a leader. The new term is the wall clock in microseconds, or 1,024
more than any heard if that is higher, plus a random number below 2²⁰.

**Why it is safe.** Raising a term never harms Raft. A committed entry is lost only if a majority is unsure at once. Then the first of those to finish its survey leaps, a later one either leaps or takes that term from its report, and every election needs
one of them. The wall clock puts a leap beyond any that the lost history had. If it has been set back, only the random part keeps the terms apart, and they meet by a chance of about one in 2²⁰ for each election.
The lost history may then have the later terms, but [is not elected](109-diverged-voter.md).

**Test.** The script now ends early, since west is a [witness](880-witnesses-of-a-replica-set.md) and the primary waits. In `111-region-forks-unnoticed-after-it-was-away.py` it goes on. And `a_learner_notices_that_the_voters_were_rolled_back_and_rebooted`, also with clocks set back.

**Cost.** After most voters have rebooted together, a term takes 8 bytes where it took one, in every entry. Such a start can take one more election.

**Two tests were changed.** `a_returning_disk_keeps_a_block_whose_replacement_has_rotted` failed on seed 0 with the longer messages, with no leap in it. It had two sets of seeds, and only one allowed for the disk getting a place back, where the rot is left to the
scrub. Now every seed must have mended all other volumes before any scrub, and the rest after it. And with `VoteWhileUnproven` planted, seed 6 of `an_old_disk_with…_high_water_mark` forked a shard,
but its one read went to a replica that had the file. The scenario now reads through three callers for each voter as well.
