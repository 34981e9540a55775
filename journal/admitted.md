# The limits that were admitted at `d27304e`

The journal and the documents of that commit admitted about a hundred limits. Each is judged here by [the promises](../tests/PROMISES.md), by reading unless it says otherwise.

## Bugs

Each number has a page in [bugs/](bugs) once it has been fixed or tried. [open.txt](../tests/regressions/open.txt) says which are still open.

| | What was admitted, and its bug |
|---|---|
| Saves | A truncation with two drafts (301). A log that ends in a cut (321, 322), or is in doubt for ten minutes (601). Late standard error (336). `tee` before `head` (603). A death that the mount may not inspect, and kernels before 5.14 (303). Python's half files and its transaction (604). |
| History | A lost append (115). A moved replacement (116). A held version without its directory, or by a changed path (117). Early pruning after an outage (118). `EIO` or "not found" for an open version (120, 216, 616). A pruned instant in `stat` or a listing (214, 220). |
| Consensus | `vouch` past a suspension, voters rolled back to one, voters of a past membership, and a removed voter's forgotten vote (606). A fork that stays hidden (111). A diverged region's blocks (608). A cut-off region on old disks (113). |
| Blocks | Disks that lack their last second (122). A file that was open when its disks were lost (607). Copying that stalls (501). A forgery that is copied (605) or read (**895**). A false layout (412, 416). |
| Calls | A listing among transactions (218). A write through a link (213), or below a directory that moves (204). A losing rename's reason (222). Two renames of one draft (609). A directory's id (610). `ESTALE` from `open` (**891**). |
| Locks | On a directory (339), under `put --replace` (327), shared (338), and on a moved file (313). |
| Staying down | A suspended voter, or a death and a reboot (516, 520, 521). A promotion in a power cut (514). A cut-off region after a reboot (522). Overload after a leader's death (615). Stranded clients, and those that saw a later time (613). A leader behind a slow disk (509, 510). A snapshot that starts over (515). A full metadata disk (523). |
| The mount | Stalled read-ahead (332, 794). Its memory (320). Callers that hang after `kill -9` (**892**). |
| Security | `--at` after a `chmod` (**893**). inotify on mode 711 (**894**). Filling the coordinator (414). A revoked credential in a cut (614). |

Those in bold are new, and were reproduced. Every promise that had been narrowed after a failing run is back at full strength in the list, and its case is above.

## Not bugs

| What was admitted | Why it breaks no promise |
|---|---|
| Three accepted disks that are thrown away. A majority that is rolled back and rebooted. All witnesses of `bootstrap` empty. More than half of a region's storage dead, and not rebuilt. | It is more than P1 covers. Nothing is erased, and `status` tells where any node can. |
| A rotten slot or table, or a segment that is deleted behind its node. | It is one storage failure. The bytes cannot be named without their slot, and the scrub rebuilds the block. |
| `vouch --found-empty`. `rm` of a lost replacement. | The user asks for that loss, and the runbook says so. |
| A killed `job > f` leaves the old `f`. A reader does not see its process's later writes. A rename over a locked file. | M2, M7 and POSIX demand it. |
| Nobody hears of a save that fails at an exit. | No close succeeded. It is logged, counted and kept (E6), and a later `mv` is refused (315). |
| A file that is open beyond `abandon_after`, or is too long. | The close says no, which is true (E3). A mount sends the first again from its spool. |
| A lock ends only after its last close has returned. | A `flock` that does not wait allows 250 ms for that. None of 400 was refused, on one mount or two. |
| A directory's mtime in the past is that time, if it has changed since. A date that wrong clocks gave twice leads to one of the two. | H2 is about the tree and the bytes, and both times had that date. |
| `check` stops at 100,000 blocks, names one orphan for each directory, and compares entries by CRC. | It exits with 1 in the first two cases. The last misses one in 2³² of a fault that has never been seen. |
| `status` exits with 0. Replaced versions outlast the grace in two regions. | T1 and H3 demand it. |
| A retired region shows an old tree. A disk that is carried abroad waits to be forgotten. | Regions may lag (P3), and nothing is erased (O2). |
| A write that a cut or a revocation overtakes may still apply. | It ends as unknown (E4). P5 refuses what has not been sent. |
| In the primary, calls wait for a set without a majority, and hold up their directory. So does a second claimant. | They end at their timeout (P6c). |
| Slow failovers, a listing of the past that says "retry", failed calls on overloaded cores, waiters out of order, a link that is narrower than the load, writes that wait for one of three storage nodes. | They cost time, and speed is not promised. |
| No deadlock detection. Listing takes the right to search. A working directory is lost below a closed one. `ESTALE` from `/dev/fd`. | D2 leaves out what [semantics.md](../docs/using/semantics.md) lists. |
| `get -r` stops at an unreadable file. A stuck name has a runbook entry. | The runbook does what it shows (O12). No way to strand a name is known. |
| A file's id stays good after a `chmod`. A file that one may run, or owns, can be read. A reader can hold a lock. | So it is with an open descriptor, and with any file system whose client runs the program. |
| A storage node reads all files, and a metadata node can pose as anybody. Two users or a `host` can fill a node, and a flood can keep new clients out. | X3, X4 and X8 promise no more. |
| A local user can take a mark's name. | No planted mark is believed (X9). The wait that may follow is 521. |
| Secrets have 64 bits. There are 16,384 revocations. A revoked node can pose to a new client. `admin remove` does not revoke. | X7 is about what nodes serve. The rest takes 2³³ guesses or more, or is refused openly. |
| A certificate with an expiry locks its holder out when clocks jump. | X1 demands it, and by default none expires (P8). |

## Never seen

These would be bugs, but nobody has made one happen, so no test shows them: a panic in fjall or a state machine on damage that has not been tried; two of fjall's manifests that rot at once and still parse;
a Python child that is forked while `parking_lot`'s table is locked (none of 1,277); and a fault in closing idle connections beyond 15,000.
