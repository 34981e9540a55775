# 2101: a path from a lost history was used after a rejoin

**Found by.** The review of f470ff93.

**Showed.** A cut-off primary renamed `/live` to `/trash`, and a client there cached that path. After `promote` and `rejoin`, its `rm /trash/file` succeeded and removed the survivors' `/live/file`.

**Cause.** A shard takes a cached path if no directory on it has moved since the path's date. A loss breaks all paths as of the survivors' time, but the lost clock had run further, so the cached path was dated after that break. The client emptied its cache when it heard of the leap. The request under way kept its path, and after a restore the first call came before any news.

**Fix.** A client counts *eras* (`client/src/rewind.rs`): one ends when it hears of a higher leap, or rewinds. A cached path, a walk and a lease's term each carry their era, and are void in another. Two additions keep the news from coming too late:

- Each `Mutate` names the leap that its client knew, in a field that is not logged. A leader whose group has leapt since leaves it no time. It is still logged, so a repeat gets its stored outcome, and anything else gets `TooLate` and starts over.
- Replies to reads and writes over a connection carry the node's leap as their payload, as datagrams did already. An answer by a path of an earlier era is dropped.

The same change mends [2102](2102-a-lost-lock-went-on-guarding-writes.md), [2103](2103-a-lost-version-passed-for-the-survivors.md), [2104](2104-a-lock-was-granted-on-lost-appends.md) and [2105](2105-an-open-file-missed-appends-after-a-rejoin.md).

**Options that lost.** None was built. Starting over whenever the epoch changes needs no help from servers, but a restore changes no epoch. Moving the survivors' clock past the lost one at the rejoin would date the break after every lost path, but nobody knows how far a restored cluster's lost clock had run.

**Cost.** Each `Mutate` now has a trailer, so it is encoded and decoded in two passes, and a reply over a connection has eight more bytes once its node has leapt. At first a leap of zero was sent too, and two tests of `narrow_links.rs` counted those bytes as blocks. Nothing was timed. After a leap, which includes a reboot of most voters, each client's first call is made twice. Clients of 0.2.0 name no leap, and are served as before.

**Test.** `a_path_from_a_lost_history_serves_no_read_and_no_write` keeps a client alive across a rejoin and across a restore, before and after the clock has passed the lost time. `tests/regressions/regions/2101-path-from-a-lost-history-is-used-after-a-rejoin.py`.
