# The audit of release 0.2.0

Links, copies, shared mappings, quotas, `chmod -R`, Python's append and `at=`, and `admin finalize` were tried by somebody who wrote none of them.

## How the new promises are judged

We could have given each feature its own assertions, or put it into the model that orders all calls. An assertion must guess what a fault has excused, and the model need not. So the model got all that it could take:

- **A link** adds an identity to a file. One search then decides who won a race, what `st_nlink` may show, and whether an append had to be refused.
- **A copy** is two steps, a read and a save, so it is not linearizable as one. Its round leaves the source alone meanwhile, and records a plain save. With a retention of 6 s, the final audit reads copies whose originals are long purged.
- **An update through a mapping** is the compare-and-swap that the model had. WAL mode reuses the judge of SQLite.
- **A quota** is not in the model. What counts depends on unfinished versions and on purges, which no client sees. It is bounded from both sides instead: what is listed fits, and a refusal needs more to have been sent than fits.

`admin finalize` is checked only where it has nothing to do. The rest takes two builds, and so only its author's rehearsal has tried it.

**A wrong guess.** The first run called `ECANCELED` from `link` a violation, five times. Each mount had just failed to save an append to that file. `link` refuses such a file as `rename` does, which no page said. Now one does, and the judge allows it only after such a failure.

## What was found by hand

FINDINGS

These held, in the primary and outside it: git, `rsync --link-dest`, tar, `cp -a`, xauth, lock files by `link`, mixes of `cat` and `cp`, SQLite with `mmap_size` on three mounts, WAL mode in turns with kills, gold and Go's linker.
Copies outlived their originals' purge, also in a region that was cut off throughout. No move, restore, snapshot, sparse file or killed writer got round a quota, and no user read another's bytes.

## Tests that were changed

Each was compared with its old text. None was run against its old bug. No test file was deleted.

| Test | As strict? |
|---|---|
| R2 in `audit/datagrams.py` | Stricter. It wants 90 of 100 reads by datagram, for 25. Its wait only outlasts the cache of the metrics. |
| The fault runner's `EIO` | **No, and rightly so for shared files**: the old check forbade what K8 admits. The excuse needs the reader's region to have been cut off beyond its grace. **In a ledger it is too wide.** Any removal in the round will do, so `EIO` for a file that nobody touched would pass, from the end of the grace to 10 s after the heal. |
| The two scripts of bug 125 | **No.** [That bug's page](bugs/125-saved-onto-disks-that-were-given-up.md) says that a longer wait lets the hand-on of stray blocks hide it. The hand-on had 15 or 20 s already, and now has 20 more. They still check that the files can be read. That none is saved on the wrong disks rests on `a_writer_with_an_old_list_of_volumes_saves_nothing_onto_a_rack_that_returned`, which is unchanged and uses no time, but has no lagging registry. |
| `a_backlog_*_drains` | As strict in all that is promised. The backlog must still reach zero by the old deadline, now without the writer. Beside the writer no file may have waited over 500 ms at some look, so a starved one still fails it. |
| Script 1024 | Yes. Its extra lock is on another file, before the part that is judged. |
| `verification_excuses_refusals_only_for_a_while` | Yes. Only the time before the refusals begin is longer. |
| The table in `reserve.rs` | Yes. The case that was dropped asserted bug 1602, and a new one denies it. |
| `s3::regions_and_outages` | Yes. It waits until the nodes have stopped, and asserts the same. |
| `pjdfstest`, `cpython.py` | Stricter: seven expected failures and three excuses fewer. |
| `refusals.bash`, `coreutils`, `before_close_the_writer_may_do_anything`, `test_tree.py` | Yes. Each refusal of a link, mapping, WAL mode or append became a test that it works, or of the refusal that is left. |
| `import`'s two tests | Yes. Hard links are now checked to be kept. The full cluster is filled with zeros in their place, and must still be refused. |
| `nor_back_up_from_a_stale_directory` | Stricter: seven kinds of write, for three. |
| The sample clusters' identity files, and `identity.rs` | Yes. Both numbers are the same in 0.2.0, and the clusters are also finalized. |
| `patches.rs`, `snapshot_races.rs`, `primary_changes`, `s3/mod.rs`, `test_multipart.py`, `datagram/tests.rs` | Yes. Only signatures changed, or helpers moved. |
