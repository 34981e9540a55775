# 2405: a thawed voter that nobody could call confirmed stale reads

**Found by** the review of f470ff93.

**Showed.** As in [2403](2403-a-paused-voter-that-had-run-elsewhere-voted.md), but the lagging voter had lost its route to the thawed one. Every read denied a saved file.

**Cause.** Only envelopes carried the echo. Reads are confirmed by calls of their own, and a node always counted itself.

**Fix.** Each answer carries the generation of its node's disk, and those that it has heard of the others (`reads/presence.rs`). A reader counts no node, itself included, for which any answer has a later generation. Every majority has a voter that knows.

**Cost.** An answer has an added field, and each read compares a few numbers. We did not measure that.

**On the way.** The fix of 2404 adds a write of the log, which moved the simulator's random numbers. `a_read_outlasts_paused_voters_and_lost_asks_within_the_port` then lost six datagrams in a row, and a read took 42 ms where 40 are allowed. So as of bb748c53 a late ask was also repeated halfway between two doublings of its age.

That was a mistake, and is undone. The extra packets fed an overload: `four_thousand_quieter_ones_get_over_a_leaders_death` served 53% in the end where 90% are due, and two of three other seeds collapsed too. Without them it serves 100%, but one of those three seeds still collapses, so the margin is thin.
One extra repeat, only while round trips are quick, passed too, but collapsed twice under a fifth more load where the old rule does once. The test of the read port passes with today's random numbers. Six losses in a row would fail it again, as they would have at f470ff93.

**Tests.** `it_confirms_no_read_though_no_envelope_reaches_it`; `2405-thawed-voter-that-is-not-called-confirms-stale-reads.py`.
