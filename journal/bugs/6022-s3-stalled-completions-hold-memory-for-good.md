# 6022: stalled completions hold a gateway's memory for good

**Found by** a tester of the clients.

**Showed.** A caller that stops within that body is neither answered nor cut off (X8). 300 such callers took a gateway to 7.0 GB, and one whole request of 20 MB took it to 1.2 GB.

**Cause.** `s3s` reads and parses that document, of up to 20 MiB, before any of our code. So it has no idle timeout, and is charged to no user. The body of `DeleteObjects` is uncharged too.

**Fix.** The idle timeout is around the body of every request, below `s3s`. A document is at most 4 MiB. Before it is read, its user is charged 64 times its length, in a pool of 1 GiB for documents. The same goes for `DeleteObjects` and `CreateBucket`.

**Option that lost.** To charge the pool of transfers. A completion that copies ranges waits for room there while it holds its own.

**Failed attempt.** A document first waited a minute for room, as a transfer does. Stalled callers then took the room of those that had just been cut off, and stayed for two minutes.

**Cost.** One user can have two of the longest documents under way, or 80 completions of a thousand parts. More wait for room, and get 503 after 15 s.

**Test.** `6022-s3-stalled-completions-hold-memory-for-good.py`.
