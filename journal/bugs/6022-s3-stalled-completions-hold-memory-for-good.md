# 6022: stalled completions hold a gateway's memory for good

**Open.** No fix has been tried.

**Found by** a tester of the clients.

**Shows.** A caller that stops within that body is neither answered nor cut off (X8). 300 such callers took a gateway to 7.0 GB, and one whole request of 20 MB took it to 1.2 GB.

**Cause, by reading.** `s3s` reads and parses that document, of up to 20 MiB, before any of our code. So it has no idle timeout, and is charged to no user. The body of `DeleteObjects` is uncharged too.

**Fix left to try.** Put the idle timeout around every request's body, lower `xml_max_body_size` to about 4 MiB, count the parts before the parse, and charge the length to its user.

**Test.** `6022-s3-stalled-completions-hold-memory-for-good.py` is expected to fail.
