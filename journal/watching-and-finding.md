# Watching a directory, and finding files

## The problem

A job that waited for another's output had to poll, and FUSE cannot raise inotify events for another machine's files. `find -mtime` on a mount made 1.7 requests an entry: 11 s for a tree that `du` walks in 0.1.

The contract is that a listing at one cursor, and the changes up to another, give the listing at that other. A change must cost what has changed, a server may keep only a watcher's open call, and the main job must not pay.

## Which names have changed

A cursor is a time. The history already lists a directory's ended versions by time, which gives every name that was changed or removed. Nothing listed the names that were added.

| Option | Why not |
|---|---|
| Scan the directory for new entries | A new file among a million costs a million rows |
| A stored row for every addition | Two more rows on nine replicas for each publish and move of the main job |
| A ring of recent additions in memory | A restart, or a cursor that is an hour old, costs the scan again |
| A row that is deleted when its entry ends | It stays for as long as the file, and every `chmod` and append must look for it |
| **Scan up to 1,024 entries. Above that, a row that is pruned with the history** | |

None of the losers was built. The main job's directories have 16 files at the median, so only a shared one that has grown past 1,024 pays: two rows for an addition, and two deletions a retention period later. We did not measure that by itself.
A directory notes since when it has been indexed. For an older cursor, or a small directory with over 256 ended versions since, the server says "compare the listings", and the client does. By then that costs no more than the changes.
A long list is cut at a time, never at a name, so every batch ends at a true listing.

## Lost writes

After a promotion or a restore, times come round again, and a cursor may have seen writes that are gone.

| Option | Why not |
|---|---|
| The term jump in the cursor, and any other refuses it | Voters also jump when most of them reboot together, with nothing lost |
| Refuse a cursor that is later than the jump | An idle shard's time moves by seals, so a cursor that has seen nothing lost is later too |
| The log position that it was read at | A learner is ahead of the mark that it reads at, so a promotion would refuse every watcher of the new primary |
| **A digest of the listing, checked only when the shard's jump has changed** | |

The client keeps the digest as a sum of hashes, from each change's two sides. If the listing is the same in the new history, the contract holds whatever else was lost. The price is one listing for each watcher and jump.

Python yields single changes, so its cursors can point into a batch: they hold both ends and a count.

## Waking a watcher

The first design, in commit dc90bfaa, had 65,536 counters that applying raised, and a task that compared those of all watched directories every 16 ms. It lost to a map that applying looks into, which needs no task.

`crates/cli/examples/watchers.rs` measures both. One region of three metadata nodes ran on 8 cores of a busy Xeon, in a build with debug assertions at the first level of optimisation. Each figure is one run.

| 10,000 idle watchers, each of its own directory | Counters and a task | Woken by the write |
|---|---|---|
| Servers' cores, above those with no watcher | 0.43 | 0.29 |
| From a save's answer until its watcher has the batch: median; slowest 1% | 6.9 ms; 17.4 | 0.4 ms; 2.8 |

**The aim of a tenth of a core is missed in that build**, and a release build was not measured. By reading, what is left is the renewals: each minute a watcher makes two new polls and one look, which is 500 calls a second in all.

One run of an optimised build without LTO, on 8 cores of the busy Xeon, had 0.25 cores above the idle servers' 0.11, so the aim is missed there too. A watcher heard after 0.3 ms, and the slowest 1% after 4.0.
`du -s` took 0.26 to 0.29 s, `find --type f` 0.21 to 0.25, and `find --older` 0.23 to 0.31.

## `find`

It shares `du`'s walk, which now holds a page where it held a directory's whole listing, and reads a directory's next page only after the subdirectories on the last.
On a tree of 10,000 directories and 500 files, in two runs each, `du -s` took 0.14 and 0.11 s, `find --type f` 0.13 and 0.11, and `find --older` 0.22 and 0.17. The last asks for each directory's own time, which no listing has.

## Tests

`simulated/watching.rs` has watchers that stop at random, also within a batch, and go on in another region under faults, beside links, moves and directories that cross the limit of 1,024. `primary_changes/watchers.rs` has the promotion.
No test restores a backup under a watcher. The audit found that a snapshot was refused for a false reason ([4510](bugs/4510-watch-said-that-a-snapshot-was-missing.md)).
