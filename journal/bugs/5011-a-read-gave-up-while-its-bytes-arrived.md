# 5011: a read from abroad gave up while its bytes were arriving

**Found by** the review of b8b6e82a.

**Showed.** Four readers of 160 MiB shared a link of 100 Mbit/s. Two or three failed at 30 s, with a message about damage, while the link ran at its full rate.

**Cause.** A read outlasts its timeout while bytes move, but only those on the client's own connection counted. A courier's `Pending` says nothing of its trip.

**Fix.** Near its deadline the reader asks its couriers for their rate of copying, and counts a rate above zero as progress. `GetCopyRate` is now open to readers. The wait stays bounded, since a trip ends by itself when its own bytes stand still, and no new round begins after the deadline.

**Option that lost.** A second kind of `Pending` is more exact, but a client of 0.3.0 cannot read it, so both `FetchBlock` and `ReadSlice` would need a field that asks for it.

**Cost.** None before three quarters of the timeout.

**Test.** `regions/5011-*.py`.
