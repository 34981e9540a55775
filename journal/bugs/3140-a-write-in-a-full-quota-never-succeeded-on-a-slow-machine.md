# 3140: a write in a full quota never succeeded on a slow machine

**Found by** a rehearsal of the upgrade, at a load average of 200.

**Showed.** An `ln` of 0.2.0, in a quota that its history keeps full, ended as unknown with "the node has not caught up". The simulator gives that very answer with 20 ms of lag, and a file that has been renamed 80 times. The rehearsal's logs are gone, so nothing proves that it took this path.

**Cause.** Before a version gives way it is vetted, which follows its file through every move, link and copy, one call after another. The ledger waits two seconds for that, and then says "not caught up". The search goes on, so that the client's next try finds it done. But a finding outlived its try only in a survey of over one batch of versions. With fewer, each try vetted anew, and none ever finished in time. The client had given a try up after 1.25 s, so it had to call the outcome unknown. That was true, but the write was owed (W6).

**Fix.** Once vetting has taken half a second, its findings serve all tries of that request, as those of a long survey do. The ledger also judges a call by its first sums, however long those took to read. Before, a reading of over a second ended each try unjudged.

**Cost.** A finding can be as old as its request, which is a few seconds.

**Test.** `history_gives_way_even_if_vetting_it_outlasts_a_try_of_the_write`.
