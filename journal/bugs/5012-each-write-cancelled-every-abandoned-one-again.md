# 5012: each new write of a client cancelled all of its abandoned ones again

**Found by** the review of b8b6e82a.

**Showed.** After all voters had been paused for 5 s, two clients of 500 threads sent 56,000 writes a second, and got nothing done for 2 s.

**Cause.** A write must first cancel its client's requests whose outcome is unknown. Each did that by itself, so 500 writes after 500 abandoned ones sent up to 250,000 cancellations. In a cut no cancellation succeeds, so every refused write sent 32 more for as long as the cut lasted.

**Fix.** One write at a time does the cancelling, and the others wait for it. They share a refusal that came while they waited. After a failure the next attempt begins with one cancellation alone.

**Cost.** The first write after an outage takes one more round trip, if several were abandoned.

**Test.** `abandoned_writes_are_cancelled_once_however_many_writes_follow` in the simulator. Without the fix, 100 writes after 100 abandoned ones make 10,100 requests. With it they make 200.
