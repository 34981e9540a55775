# One round trip from another region

## The problem

A write from another region may take one round trip and 50 ms. Through a mount, `open("w")`, `write` and `close` took three: `CheckPath` for the path, a `CatchUp` so that the truncation saw the newest version, and the save.
Linux keeps the directory locked through a create, so the first two also made all writers of a directory take turns, and held up its listings.

## Figures

An ordinary user, 100 ms from the primary, with files of 4 KiB at depth 6. Old and new took turns three times, for two seconds each, on 8 cores.

| | 06cc586 | now | the trips alone |
|---|---|---|---|
| Open, write, close and move, ms | 485 | 241 | 200 |
| 16 processes into one directory, files a second | 6 (6-6) | 131 (131-133) | 160 |

The two steps below were timed together. By count, the first saves one trip of three, and the second another and the directory's lock.

## What was built

**The second trip was not needed.** The answer to any write is held until the region shows its time, and the path's check goes to the shard that has the name. So a truncation only looks its name up again. An open that has no path to check catches up instead.
A database's create (`O_RDWR | O_CREAT`) made a check and then a claim, and a claim checks its path by itself. Both now take two trips.

**The open of a free name sends its check and returns** (`draft/creation.rs`). The plan was a new operation, `Open`, which the save would name. That was not needed either: a write can already carry the hops of its path. A save that comes before the check's answer
carries them, and replaces nothing. If it is refused for any reason, it waits for the answer and is made again as before. So no server and no format of the cluster changed.

If the answer is no, the mount walks the path by itself (`route.rs`) and moves the draft. Failing at once would have been less code, but `echo a > d/f` just after `d` was swapped would then lose its line, and a shell hears of no close.
A stream that waits in the spool has its route in its note, so the next mount cannot save it by a stale path either.

## What had to be decided

- **Which lookups are the path?** Those of an earlier call may be left over: `open(d, O_PATH)` and `openat(fd, "f")` look like one walk. That used to cost only a second walk. Now it would move a file to the wrong directory, so such a create waits as before.
  The mount compares the system calls that it has seen. If it sees none, it goes by a pause of 25 ms. Within that, a move is taken to have come before the lookup, which was the rule for unseen calls already.
- **Links.** The mount follows only relative links that stay below the start and belong to the caller or root. The kernel has rules for the others (`protected_symlinks`, other file systems, `chroot`) that we did not want to copy.
- **A truncation that finds appends.** The east creates `f` by `>>` within a trip of the west's `> f`. If the append came first it must go, and if second it must stay, and no clock can tell. I first meant to count it as first, since on real machines
  nobody can observe the other order. But that drops a confirmed line if the guess is wrong. It is now an ordinary conflict, which loses nothing: the writer gets `ESTALE`, and a log's lines go on the end.
  So a log keeps a line that the old mount, which waited, would have taken away.
- **`O_WRONLY | O_CREAT` alone** keeps the bytes of a file that turns out to be there. Writes from the start on go ahead, and the rest of that file is copied behind them. Any other call waits for the answer: after `SEEK_END` on a length of 0, a write would land on another's bytes.
- **This mount's own rename** of a directory could overtake the check of a file that it had just opened there. Renames and removals wait for the checks whose paths have their name.

## The price

An open takes effect half a trip after it returns. If another machine removes the empty directory or moves it away in that time, the error comes from a `write` or the close. `echo a > d/f` has made its only write by then, and exits with 0.
An append that goes ahead of the answer is checked as any save is, so an owner can append to a read-only file of theirs that the region does not show yet.

## The trips that stay

| Call | Why |
|---|---|
| `mkdir -p`, 9 at depth 5 | `strace` shows a `mkdir` and a `chdir` for each ancestor. `EEXIST` must be true in the primary, or a lock directory is refused after it has gone. `chdir` must not enter a directory that has been published. Neither call shows that it is part of `mkdir -p`. Letting a `chdir` go unchecked just after the same thread's `EEXIST`, and judging it at the next write, would give 6 by arithmetic. It would turn a rare success into `ESTALE` and add a guess, so it was not built. |
| Open, append and close, 2 | The open must find the file that has the name in the primary, or a line goes to a log that was rotated before. Only a free name's error may come late. |
| A free name behind a link, 2 | The miss may be in the middle of the link's target, where the kernel would say `ENOENT` by itself. |

A read-only HDF5 open took 2 in a loop, and takes 1. It makes one `flock`, which waited behind the return of the last open's lease. Only an exclusive lock waits for that now.

## Wrong guesses

- A test that opened `west/d/log` in a cut never got its open in. Any path that did not begin with the mount's own directory cost a trip, with the directory locked: one that is relative from above it, or goes through a link to it or a container's bind mount.
  The mount now asks the kernel whether the path's first part leads to where the walk began, with `RESOLVE_CACHED`, which sends no request to any file system.
- I expected several scripts of earlier bugs to fail. All 68 that use a second region passed. One passed by luck, since its `rmdir` raced with the lease.

## Tests that were changed

| Script | Change |
|---|---|
| `329-directory-with-an-unsaved-file-stays-only-that-long.py` | It waits for the directory's lease before it tries the removal, by an open that still waits for that. `a_create_by_a_stale_path_goes_where_that_leads_or_fails_late` has the other order. |
| `1012-unseen-call-changes-nothing-by-a-stale-path.py` | It failed once under load, before this work: `mkdir d/e` gave `ENOENT` after `mv d published; mkdir d`. The west had heard of the first command only. That is an answer from its past, which the script means to allow, but it knew only the past before both. With 0.3 s between the two commands the old binary gave that answer, and with 0.1 s it did not. The script now allows each past moment. |
| `a_create_by_a_stale_path_goes_where_that_leads_or_fails_late` | This new test made the same mistake, and failed once with `ENOENT` from the open. With a forced gap of 0 to 2 s, a mount that sees its calls always saved the file. One with `--no-prefetch` said `ENOENT` from 0.4 s on, and changed nothing. Only there is the open now repeated. |
