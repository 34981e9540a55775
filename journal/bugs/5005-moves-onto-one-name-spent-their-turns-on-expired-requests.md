# 5005: moves onto one name spent their turns on expired requests

**Found by** the review of b8b6e82a.

**Showed.** 6,000 moves onto one name took 11 s when 200 were made at a time. Made all at once, 635 were done in the first 9 s and none in the next 27, and 2,011 ended as unknown (Q2).

**Cause.** Only the decision looked at a request's deadline. So an expired request was prepared, decided and settled under the name's lock, and its client sent a new one to the back. Once the queue was longer than a request's life, every turn was wasted.
Each decision also rebuilt the whole queue, and the write gate counted a write that had timed out as finished, which raised its limit.

**Fix.**

- A request that is out of time, or that its client has cancelled, leaves the queue. It is decided as too late with no lock and no shard, so all of those share one log entry. The entry says that it has no time left, so replicas of 0.3.0 decide it alike.
- It leaves up to 500 ms early. A client's last request ends at the client's timeout, and an answer after that would leave the outcome unknown.
- Those that wait for one lock stand in one line, and only the first of each line is looked at.
- The gate counts only writes that were decided in time.

**Not chosen.** To drop expired requests while the queue is rebuilt, which is five lines. The review tried that: all 6,000 were done, but in 27 s of their 30.

**Cost.** A request that is not yet the first of its line no longer holds back newcomers that need only its other names. It does from then on, so none starves.

**Test.** `moves_onto_one_name_take_no_longer_for_being_made_at_once` in the simulator, `writes_that_fail_do_not_raise_the_limit`, and the row `one-name` of `scripts/bench-trouble`.

**On real processes** it has run only as a debug build with clients of 0.3.0, on a host that took about two thirds of the cores' time. A turn then took tens of milliseconds, and 200 moves at a time ran at 75 a second for most of their run, so 6,000 could not end in 30 s.
Four runs of the row left 350, 325, 21 and 0 moves unknown, and got 164, 1,575, 0 and 0 refused. So a line that is longer than the whole timeout can still break Q2, when the machine is also starved. A client that has not lately been deferred takes its last "too late" for an outage.
