# 992: a client that was only slow, or far away, backed off as if from a crowd

**Showed.** In the simulator, with 150 ms each way between one client and idle nodes. A write that was merely sent on to its leader took up to 13 s. One that met a leader's death took up to 8.8 s, where it takes 4.8 s without a pause.

**Cause.** The fix of [615](615-overload-after-a-leaders-death.md) took any pong of 200 ms for late, and any failed attempt for a reason to pause, even a follower's naming its leader.

**Fix.** A pong is late only by what it takes beyond the client's quickest answer. Naming a leader is no failure of the set. And the set must have answered none of the client's calls for 2 s.

**Test.** The last two in `simulated/overload.rs`, and `nor_is_a_set_that_has_only_just_failed_a_call`.

**Cost.** A real crowd recovers more slowly. With 4,000 clients and 1,000 calls a second that was by one or two seconds, in the four seeds of eight that collapsed. At 1,200 calls a second three seeds of eight relapsed, and served 90% again up to 47 s
after the death, against up to 33 s in six seeds without the 2 s.
