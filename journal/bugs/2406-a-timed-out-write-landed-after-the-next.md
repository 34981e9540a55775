# 2406: a write that had timed out landed after its client's next

**Found by** the review of f470ff93.

**Showed.** A leader logged a removal alone, and was paused. The removal timed out, the client's next write succeeded on another set, and the file was read. Then the old leader returned, and the file was gone.

**Cause.** `not_after` bounds when a request is logged, not when it is committed. And two voters with no leader confirmed a read from logs that lacked the entry, which did not stop it from being committed later.

**Fix.** The late entry has a time before the next write's. So it does no harm unless a read has missed it in between, and now none does:
- Logs alone confirm a read only if one of those voters follows a leader and has an entry of its term, or if all voters answer. A leader steps down after 0.4 s without a majority, or 3 s without a commit.
- Those timers stand still in a pause. So a node's word does not count for half a second after a pause of over a second.
- If a client cannot cancel a request, its next write waits until 3.5 s after `not_after`.

**Options that lost.**
- Refusing all of a client's writes until the request's own group answers. That needs no timing, but one dead set would make every mount and gateway that had written there read-only on all sets.
- Always asking the leader, and waiting for its whole log. Each read would wait for writes in flight.

**Cost.** While a voter is down and its groups have no leader, their reads wait for the election. After a write with a timeout below about 6 s has timed out on a set that is down, the client's next writes wait up to 3.5 s longer, or are refused.

**A second fix.** A leader that is only slow never steps down. Two tests showed a read that missed an entry 3.5 s old, which was then committed: with disks that take 1.2 s for a write, and with a link whose delay grows to 5 s.
- A leader's word to readers now covers its *overdue* entries, which it has held for 1.25 to 2.5 s. So a read waits for a write in flight only if that is so old.
- A voter whose leader's envelopes are over a second old on arrival counts as one with no leader. The leader is then asked.

Voters of 0.2.0 count as before, until they are upgraded.

**Tests.** The two named `no_read_misses_an_old_entry…`; `an_old_entry_that_a_read_has_missed_is_never_committed`; `2406-timed-out-write-lands-after-the-next-write.py`.
