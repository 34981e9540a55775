# 5004: a job of large reads got other users' writes refused

**Found by** the review of b8b6e82a.

**Showed.** While 400 clients read 2 GB a second, all ten puts of another user were refused, and `status` said that no storage node answered and that the files could not be read (Q2).

**Cause.** A node did 16 steps of handshakes in each round of its run queue. On a storage node whose tasks each fill a socket, a round took up to half a second, so it finished 20 handshakes a second, and every dialer timed out and dialed again. `status` took 1.5 s without an answer for a death.

**Fix.** Handshakes have [threads of their own](../silence.md), and their turns are gone. If a node does not answer `status` in time, it is dialed anew. One that shakes hands is only busy, and gets 15 s.

**Not chosen.** 4,096 steps in a round, which passed the script, but lets a crowd's handshakes hold up every call. Nor does `status` go by the registry's census, which learns of a death only after seconds.

**Cost.** When a crowd starts, its handshakes get at most half as many threads as calls have. A `status` from a long-lived client takes 3 s beside a node that has just been paused, and not 1.5.

**Test.** The row `readers` of `scripts/bench-trouble`, and `a_node_that_is_late_but_shakes_hands_is_waited_for_and_a_paused_one_is_not` in the simulator.
