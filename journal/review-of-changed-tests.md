# A review of the changed tests, and the save rules in everyday use

By somebody who wrote none of the changes. It covers each test that was changed or deleted between 8c81f1d6 and dc532752, except the audit's.
The diffs were read. Of `close/tests.rs`, `model.py` and the deleted scripts and Python tests, only the names, the replacements and the model's new choices were.

## Verdicts

| Change | Verdict |
|---|---|
| Scenarios with storage nodes as the only witnesses restored the data alone, where they had restored whole machines. Two more were deleted | **Weakened, and it hid a wrong answer**: [1390](bugs/1390-a-set-restored-whole-served-its-old-tree.md). All are back |
| `a_region_reads_after_a_cut_and_a_power_cut_in_the_midst_of_writes` took any outcome of its second write | Weakened, with no record. The old form passes on today's schedule, but a cut may rightly leave that outcome unknown. The model judges it, and that client must now succeed in a write afterwards |
| Other tests of old disks roll the mark back too, or pass `--accept-loss` | As strict |
| Tests of suspension | The rule is withdrawn. Those of five voters, of trusted marks and of the default's wait are as strict |
| Killed redirections, SIGPIPE, `io_uring`, appends in an outage | Each asserts the exact outcome of the new rule |
| About 37 tests of fsspec's patched caches | Withdrawn with the patches |
| Scripts and expected failures of open bugs that became [limits](../docs/limits.md) | They assert what happens. They did not pass before, and the behaviour is not mended |
| Two runs of `rm -r` on a mount no longer pause for 32 s | A real step back, [recorded](bugs/923-restore-guesses-what-a-removal-took.md). It needed the program's name, and `restore` now names what it leaves out |
| The fault runner harms only the mark in one of four faults of a metadata disk | More kinds, each a little less often. Left |

## The model's seed 35

One process has claimed `f`. Another on that mount writes `f`, and renames it to `g` while it is open. The first then makes the same rename. We ran that by itself, on this build and on 06cc586:

| In between | The second rename, on both | Runs on each |
|---|---|---|
| nothing | `ENOENT` | 45 |
| the names are looked up on that mount | `ESTALE` | 45 |

Pauses of up to 22 s changed nothing, and `g` was always right. Ten more runs each showed that the lookup of `g` decides, and not that of `f`. So load was a wrong guess: the model looks through a mount that it draws.
By the code, the kernel holds `g` for the open draft's inode, which `Inodes::at` does not list. So `sightings.rs` refuses only the first of its two lookups, and the rename reaches the mount, which finds the source gone.
**The model was wrong**, and had been before: `ENOENT` is the true answer.

## Everyday programs

35 cases, each as root and as a user under bash in the primary, and as a user under dash in another region, with a second mount looking on: redirections, `timeout`, `tee`, `cp`, `dd`, `sort`, `sed`, `nohup`, Python with threads,
children and `stdout=file`, ended by SIGTERM or SIGKILL. Then SQLite and DuckDB killed while they commit, four writers in a cut with the mount killed and started again, SIGTERM for a mount under writers, and a full cluster.
Nothing was lost or wrong, and no other user saw an unfinished version. Two outcomes follow the rules but may surprise:

- `dd of=f` makes the file its standard output, so it is a stream, and a kill leaves what it has copied.
- A killed program that has opened `/dev/stdout` itself has a private file, so its redirection keeps the last version. The bytes are an unfinished version.
