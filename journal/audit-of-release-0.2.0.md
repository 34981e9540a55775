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

## What was found

The two worst were found by the record, under faults. Trying mappings by hand, in turns, had shown neither.

| Finding | How |
|---|---|
| **WAL mode lost a confirmed commit.** Its writer had waited for another's close, and died without a checkpoint. | Seed 600008. A script then lost one in 2 of 29 databases with no fault, and in none of 96 after the fix. |
| **A mapping showed two versions at once, and saved their mix.** It had begun in a cut with no claim. A page fault after the heal got the claim, and with it the newer version. | Seed 600008 again, after that fix. |
| A quota's purge took a file that had just been opened and removed. Its reader got `EIO`. | By hand. |
| An SQLite database of 200 kB filled a quota of 10 MB in 94 commits, and then could not be read. | By hand. |
| `numpy.memmap` wrote to a linked file and exited with 0, and nothing was saved. | By hand. |
| A link that lasted a few seconds ended a job's log for good. | By hand. |
| `chmod -R` cleared the set-gid bit of directories, and eight reads in Python took no `at=`. | By hand. |
| The close of a mapped file in a cut gave `EIO`, which no page admitted. One does now, and the judge allows it during a fault if nothing is saved. | Seed 600008, once. |

All the others were mended. Seed 600008 then held with the seven new kinds of round, under cuts, killed mounts and stopped storage.

By design, `strip` and vim's `:wq` fail on a linked file. So a program that used to fall back from `link` to a copy now leaves files that cannot be edited.

These held, in the primary and outside it: git, `rsync --link-dest`, tar, `cp -a`, xauth, lock files by `link`, mixes of `cat` and `cp`, SQLite with `mmap_size` on three mounts, WAL mode in turns with kills, gold and Go's linker.
Copies outlived their originals' purge, also in a region that was cut off throughout. No move, restore, snapshot, sparse file or killed writer got round a quota, and no user read another's bytes.

## Tests that were changed

Each was compared with its old text. None was run against its old bug. No test file was deleted.

| Test | As strict? |
|---|---|
| R2 in `audit/datagrams.py` | Stricter. It wants 90 of 100 reads by datagram, for 25. Its wait only outlasts the cache of the metrics. |
| The fault runner's `EIO` | **No, and rightly so for shared files**: the old check forbade what K8 admits. The excuse needs the reader's region to have been cut off beyond its grace. In a ledger it was too wide at first, since any removal in the round would do. Now the read's own path must have been removed, replaced or moved. |
| The two scripts of bug 125 | **It was not, and has been taken back.** [That bug's page](bugs/125-saved-onto-disks-that-were-given-up.md) says that a longer wait lets the hand-on of stray blocks hide it. Both scripts are as they were, and so can fail on a starved machine. |
| `a_backlog_*_drains` | As strict in all that is promised. The backlog must still reach zero by the old deadline, now without the writer. Beside the writer no file may have waited over 500 ms at some look, so a starved one still fails it. |
| Script 1024 | Yes. Its extra lock is on another file, before the part that is judged. |
| `verification_excuses_refusals_only_for_a_while` | Yes. Only the time before the refusals begin is longer. |
| The table in `reserve.rs` | Yes. The case that was dropped asserted bug 1602, and a new one denies it. |
| `s3::regions_and_outages` | Yes. It waits until the nodes have stopped, and asserts the same. |
| `pjdfstest`, `cpython.py` | Stricter: seven expected failures and three excuses fewer. |
| `refusals.bash`, `coreutils`, `before_close_the_writer_may_do_anything`, `test_tree.py` | Yes. Each refusal of a link, mapping, WAL mode or append became a test that it works, or of the refusal that is left. |
| `linked_names_are_one_file_*`, and the test of `O_PATH` in `cache.rs` | Yes. Both are new in this release. The first moved its refused `write` to a descriptor from before the link. |
| `a_mapping_reads_in_a_cut_and_is_saved_after_it` | Stricter. The mapping must also stay on its version after the heal. |
| `import`'s two tests | Yes. Hard links are now checked to be kept. The full cluster is filled with zeros in their place, and must still be refused. |
| `nor_back_up_from_a_stale_directory` | Stricter: seven kinds of write, for three. |
| The sample clusters' identity files, and `identity.rs` | Yes. Both numbers are the same in 0.2.0, and the clusters are also finalized. |
| `patches.rs`, `snapshot_races.rs`, `primary_changes`, `s3/mod.rs`, `test_multipart.py`, `datagram/tests.rs` | Yes. Only signatures changed, or helpers moved. |
