# Forty thousand clients on real machines

[docs/scaling.md](../docs/scaling.md) has the runs. This is what we believed before them, and what they said.

- **We expected cores to be the limit, with packets close behind.** It was packets alone. The same 18 metadata machines served 500,000 calls a second to 10,000
  clients and 1,770,000 to 144, and had cores to spare both times.
- **We expected to keep the bounds at some rate.** A bare round trip between two idle machines had a median of 2 ms and a slowest 1% of 5 to 8, and a read in the
  primary needs two. We measured that only after a first run had missed its bounds at 10,000 calls a second. It should have come first.
- **We thought that the collapse was cured.** The first one, with 2,000 clients, led to [clients that measure lag](overload.md), and 10,000 clients then ran at the
  tunnel's limit without harm. But lag is measured on a connection that works. Once connections are lost, nothing slows a client down, and 13,000 of them dialling keep a
  machine's network full by themselves. The rehearsal on loopback could not show it, since loopback drops nothing.
- **We thought that a node's return was the easy half of a failure.** Its death cost three seconds. Its return began the collapse.

## What to try next

Not built, and in the order of our confidence:

1. Pings and dials that back off for as long as they go unanswered, with jitter, and a client that does not hang up on a node while it has no better one.
2. Clients that go back to a returning node over many seconds, and leadership that goes back to it only once its caches are warm.
3. Letting the mark pass an intent that the coordinator's sealed time shows to be undecided. A remote write would then wait for settles only.
   [Postdating](tide-mark.md) has since been built instead.
4. A coordinator's leader that leads no shards and serves no reads, where there are nodes to spare.
