# Private files and streams

## The problem

The mount's rule was that a killed writer saves nothing, however the file had reached it. A mount cannot decide that. It sees a flush for each descriptor that is closed, and not who sent a signal or why.
So it guessed: it knew 16 shells, `tee` and awk by name, compared a filter's input with its output, watched whether a worker's parent had slept, and copied `io_uring`s to read their tables after a death.
Six bugs stayed open (334, 336, 981, 1091, 1092, 1130). And the rule itself lost data: `timeout 1 monitor > f` left yesterday's `f` (1302).

## The options

What another mount sees in a file that held `OLD`, measured on a prototype:

| | Local disk | Old rule | Private files and streams | Save at every flush, as NFS does |
|---|---|---|---|---|
| A program's own file, SIGKILL | half | OLD | OLD | half |
| `timeout 1 monitor > f` | output | OLD | output | output |
| `prog > f` under fish, killed | output | empty | output | output |
| `prog > f`, still running | output | OLD | output | output |
| `echo a > f` | | one save | one save | two, the first empty |

"Killed means discard" alone throws away every killed job's log. The second signal is free: a redirection shows in the requests themselves, since either another process writes, or the opener closes a copy first.
The prototype corrupted SQLite (`synchronous=OFF`, a second connection closed, then a kill), because closing that connection looked like closing a copy. So an open that can read or is locked is never a stream.

## What was decided while building it

- **"Stream" belongs to an open, and to the changes made through it, not to the file.** The old flag for logs stuck to a draft. With that, `flock 9 9>> db` would have a half transaction saved every two seconds.
- **Standard error still merges.** The plan was that only appenders merge with other machines' lines. But then one line that a scheduler appends would end `job > log 2>&1` for good, and the error would go to that log, which is bug 318 again.
  So a stream that is its writer's standard error at a first write is a log. That is one look at one descriptor, with the function that locks need anyway. It decides only how a conflict ends, and never when to save.
- **Every stream waits for the end of an outage.** The other way was to make a failed redirection an unfinished version at once. That would cut the end off a job's log at each outage, which the old mount did not.
  The price is that a stream's close cannot say "refused" in an outage, so it says `ETIMEDOUT`. Taking a told writer's lines back out of a shared log was 347 lines, and needed the names of shells.
- **A full cluster ends a stream that is no log.** Otherwise `cat > f` would hear "timed out" for "no space", and a huge file would appear days later.
- **A killed process that had only inherited a private file leaves the decision to the opener.** A job that writes a header and ends its workers keeps their lines (304).
- **A stream that has gone back on saved bytes is not saved every two seconds.** Each save would send all of it.
- **The refusal to rename lasts as long as the mount**, for up to 65,536 names. For a log it lasts an hour, so that rotation resumes.
- **Three looks at descriptors remain** outside locks: an opener's close before any write, an open of a file that is open already (without it a truncation's close returns 0 and saves nothing, 301), and a close that has failed.
  A thread of an `io_uring` is still known by the name that the kernel gives it. That only tells a file that was created and never written from an open that failed.

## What went wrong

- A waiting redirection broke two tests of 315. `echo new > tmp` could not get past the old `tmp`, and `rm tmp` left it to come back later. Now a truncating open takes it over, and a removal ends it.
- The first refusal to rename looked up what the failed stream had left, and noted that afterwards. A rename got in between, in the first test that tried. Now no version is renamed until the lookup has answered.
- The model found that a read saves a log's unsaved bytes even if they came through a private open. That is as documented, and the model had only hidden it behind "a log may be saved at any time".
- At a load of 230 on 32 cores, two of the model's 48 seeds disagreed, and neither did again alone. In seed 9 an `ftruncate` of a removed log gave `ESTALE`: since the fix of 845 a log takes in others' lines unasked, and the model
  did so only at a read. It now does before each change. In seed 35 a rename whose source another had moved onto its target gave `ENOENT`, where the model demanded `ESTALE`. That errno comes from a guess in `sightings.rs`, and
  `ENOENT` is true, so the model now allows both. [The review](review-of-changed-tests.md) found why the guess missed.
- SQLite with `locking_mode=exclusive`, WAL and `synchronous=OFF` never syncs or unlocks. A kill leaves the database whole but without those commits, as it did before. The corpus syncs once there.

## Tests that were replaced

| Was | Is |
|---|---|
| The table in `close/tests.rs` | a table of the new rules, with no made-up `/proc` |
| The model's rules 1 to 3 | the new ones, on the same seeds, and 16 more seeds that open only to write |
| Ten scripts in which a killed `io_uring` writer saves nothing (703, 1036, 1060, 1092, 1182) | `703-io-uring-file-is-saved-however-it-ends.py`: 18 cases, plain, beside a reader and with the mount stopped, as root and not |
| The scripts of 334, 336, 790, 981 (two) and `sigpipe-saves-half-a-file.py` | `336-what-a-kill-leaves.py` |
| 603's filters, 815 (two), 1130 | the same cases, with what the new rules leave |
| 791 and 1040, which looked after a kill | they look before the first write |
| 920, 971, 982, 988's copy, and one test each in `faults.rs` and `logs.rs`: a told appender's lines never arrive | it is told `ETIMEDOUT`, and they arrive once and in order |
| In `close.rs` and `lifetime.rs`, a killed redirection leaves the last version | it leaves its output, and a private file the last version |
| Two tests of `exec` that looked after a kill | one that looks while the program runs, and after the kill |
| The corpus's Python that `dup2`s its own file onto its output, keeps the original and is killed | it closes the original. The other way is in `336-what-a-kill-leaves.py`, and leaves an unfinished version |

Direct descriptors have since been refused: see [4001](bugs/4001-a-direct-descriptors-close-came-before-the-save.md).
