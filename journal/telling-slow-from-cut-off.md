# Telling a slow primary from one that is cut off

## The problem

"The primary is unreachable" ends a write at once, and lets a mount grant a reader's lock that nobody holds for it. One timer of 1.5 s decided both that and whether to send a write ([1600](bugs/1600-a-slow-way-was-taken-for-a-cut.md)).
Not sending must be quick, since a write that goes into a cut has an unknown outcome. The verdict need not be.

## Options

Only the last was built. The others were judged by reading.

| Option | Against it |
|---|---|
| A longer timer | More writes are sent into real cuts, and a congested link outlasts any timer. |
| A timer that follows the round trip | After a heal there is no sample yet. |
| Refuse a shared lock while the region knows of an exclusive one | A cut would then stop readers for as long as it lasts, and later locks are unknown. |
| **Three states** | Chosen. |

After 1.5 s of silence a node sends nothing, as before. It answers `Behind`, which clients retry, for as long as there is another sign of life:

- The tide mark moves. That takes a leader in every group.
- It hears a leader, and no set answers its reports. This covers a region that is catching up, whose mark stands still. If some set does answer, the way is fine and the silent set is down.

Signs excuse 30 s at most, since a firewall that lets only the primary dial would otherwise stop locking readers for good. We first counted those 30 s from the last answer, which a long cut has used up by the time that it heals.
They count from the first sign.

## Is one such answer enough for a lock?

Asking more nodes adds little: the client already asks every replica that hears a leader, and a region's nodes share their way out. Waiting does help. A connection is given up after 2 s of silence, and is then dialed again.
So a shared lock hears "unreachable" only after 6 s without any sign. The node decides that, so the mount keeps no state and the simulator covers it. The mount grants unasked on that word alone, and waits for it even beyond a short `--timeout`.

A stall of over 6 s in both directions is still a cut. Nothing can tell them apart.

## Left

- A link whose round trip is above 2 s hangs up before its first pong, and dials again for ever. That adds to the congestion.
- A reader's `F_GETLK` still takes a timeout for an outage. It grants nothing.
