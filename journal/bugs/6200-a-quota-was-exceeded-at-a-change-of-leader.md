# 6200: a quota was exceeded at a change of leader, on a starved machine

**Open.** Found by the script of 1822, which now has this number, in a run of the tests at a load of about 400.

**Showed.** After the death of shard 0's leader, 3 of 16 quotas of 1,000 bytes held 2,000. It showed once. With room to run, the script held twice on the same build, and once on b8b6e82a, which was not tried under that load.

**Cause.** Not known. A guess: the new leader waits a set time for the writes that the old one had admitted, and starved nodes outlast that. Then 1822 was only narrowed. The fixes of 4141 and 5603 changed that code too, so it may be a regression.

**Left to try.** Run the script on both builds with the slow disks held for longer.

**Test.** `quota/6200-*.py`, which seldom shows it.
