# 5704: the console does not start in an outage

**Open.** No fix has been tried.

**Found by** the review of b8b6e82a.

**Shows.** With its region's metadata nodes down it says "cannot connect", and never serves its page (T5).

**Cause, by reading.** `cli/src/console.rs` connects to the cluster before it listens.

**Fix left to try.** Listen first, and connect when a page asks.

**Test.** `5704-console-does-not-start-in-an-outage.py` is expected to fail.
