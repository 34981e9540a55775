# What was fixed between 0.2.0 and 0.3.0, and what that cost

The changelog has the outline. This is the list as it grew, and [bugs/](bugs) has a page for each.

## What the fixes cost

- Outside the primary, an open that creates or truncates waits for the primary. A new file takes two round trips, not one.
- There, each call by a path that the mount cannot see takes a round trip, reads too. Mount as root, or read-only, to avoid that.
- While a voter is down, reads of its groups wait for the election. After a write has timed out on a set that is down, its client's next write can wait 3.5 s longer.
- In a cut, a file cannot be read under a lock if the region knows of an exclusive holder.
- An S3 write takes some more lookups, and an overwrite from afar one more round trip.
- `import` reads twice what has changed in the last two minutes. A copy of less than half of a file stores its bytes anew.
- `promote` waits up to 33 s for the old primary's lease. Each node of the primary has a storage node sync once a second.
- On a mount or in Python, opening a file of over 1 KiB takes one more round trip within the region. A client that ends while no node can hear it keeps its open files' room until `region_grace`.
- A write that a node has taken can end 5 s after its timeout. In a tight quota, a mount's `write` can wait 10 s. A restore that saves a copy needs room beside its source.
- Each new file's entry takes 18 more bytes. A node takes only as many clients as its limit on open files allows.
- Each write waits for one round trip to a storage node of the primary. Reads wait for writes that have been under way for over 1.25 s.
- On a mount, each write to a log waits for a look at `/proc` for each relative that reads it. `check` reads each shard once more, and `lost-files` checks the tree too.
- A move into a quota succeeds only once it is counted, and its outcome is unknown if that outlasts the timeout. What was removed shortly before a cut keeps its room until the cut ends. A write that takes history's room waits for one more log entry.
- Outside the primary, a read of the latest state waits for a round trip among that region's replicas. Removed files do not age while any group of the primary is down.
- A leader with a hung disk can stay for 10 s. A lock that one mount keeps busy rests for a tenth of the time, so that others get a turn.
- From afar, a move of a redirected output takes one more round trip. On a mount, `fstat` of an open file may look at `/proc`. A scrub drops the cached pages of what it checks.
- S3 copies of a busy source can halve the rate of writes to it. On a mount, `stat` of a name that is being written can take some milliseconds.

## Fixed

**Transactions and consensus**
- `quota set` through a symbolic link, or on a busy directory, killed the metadata nodes for good. A user's `rmdir` could take a quota that was being set.
- `chmod -R` of many linked files locked a shard for good, and a new link could come apart when a leader stalled.
- A voter with an old disk could vote, confirm reads and lose saved files. A write that had timed out could land after its client's next.
- One fault during `admin replace` or `place`, a kill during a start, or a hung disk could stop a healthy majority. One dead link between voters stopped quotas and snapshots.
- From afar, `link` of a growing log and `chmod` or `restore` of an often replaced file never succeeded. A region that was catching up denied snapshots.
- A crowd of clients or a full disk killed the voters. Load alone got writes refused. One cut-off node stopped copying, repair or `admin place`. One set's outage ended its locks.
- A region over 2 s away never connected, a client was stranded once its nodes were replaced, and a node whose clock had stood still served old reads. Metadata stores are scrubbed.
- Moves stopped while the coordinator's leader was cut from a replica set. Under overload, a mount and Python said `EROFS`.
- Outside the primary, a node that woke from a pause served an old read, and `st_nlink` ran ahead of the names. A set whose syncs all took seconds had no leader.
- A failure in the background of a metadata store was taken for a full disk. A reply that could not be decoded counted as a yes in two safety checks.
- A new cluster's first failover of the coordinator started a pass over all files. Copies to a region stopped when one of its storage nodes had lost its neighbours.
- The console keeps its place in a listing, fits a phone, shows a long directory's newest files, and tells a silent cluster from a silent console.

**Rights**
- A put onto a team's file opened it to the writer's own group. A save could be more open than the file or directory that it made again. `import` left the past of a closed file open, and could hand `/.s3` to a user.
- `access` and inotify reached closed directories of a mounted snapshot, and a caller outside the mount's pid namespace entered one that shuts out its group.
- Any node's key, even a revoked one, could pose as the cluster to a new client. A lost region's revocations did not reach the survivors.
- An unreadable file's id could be guessed from its inode number, redacted id or ETag (for new files).
- A mount ignored groups beyond 1,024. A mounted snapshot shut out users who could reach its source.
- Root's `import` followed a stranger's link, and left its older copies open. From afar, `put --replace` took a fresh file from its owner. A bind mount showed strangers a renamed file's unsaved bytes.
- A `host` credential could erase others' history by a purge or by setting a quota.

**History, quotas and storage**
- A full quota purged before the write was decided, and took too much: other owners' history, open files, and what snapshots kept. Purged blocks now stay until nobody can be reading them.
- Quotas hold across a change of leader, and every new client hears of them.
- `restore` is exact, or names what differs. It undoes no `chmod` or `chown`, and closing a file closes its past after a restore or a move by `ln` and `rm`.
- After a restore from a backup, files could be erased or unlisted, and a mount or a walk could crash or loop.
- A restored registry takes its forgotten volumes back, and a snapshot that has lost bytes is listed as damaged. Most links, copies and appends outlast the restore of their home.
- `restore` finds a file whose directory has gone, such as a deleted S3 object, and never purges its source. A directory comes back with its quota, and only its owner and root restore a set-id program.
- Quotas hold across a restart, a replaced node and a dead link without erasing an open file, and fail no running `get -r` or `cp -r`.
- `check` passes during a drain, saves do not stall when disks are added, `sync --contents` works over a slow link, and a hung disk keeps no node from starting. A node that returns erases purged files' blocks.
- A full region frees its replaced versions. Failed mends are reported and repeated, and racks are kept in drains.
- `sync --contents` could succeed too soon. `chmod -R` missed what was renamed meanwhile. `snapshot list` showed hidden names.
- The scrub missed rot in a segment's table, and a device that was quite full erased nothing. `check` now adds up quotas. A write in a full quota could fail on a slow machine.
- One cut link, a storage node's loss of its metadata nodes, or one waiting erasure stopped copies to a region. `--copies-up-to 16MiB` tripled every file.
- A refused `restore` left its directories, and `restore --at` lost extended attributes.
- Removed files aged while a group waited for `vouch`. In a cut, a quota could erase an open file, or refuse a rewrite. A restore or the death of all voters could leave it exceeded.
- A cut of just over the retention period lost a removed file that was open in that region. A cut of 10 s, or a slow local disk, ended a long `get -r`.
- `restore` brings back what a killed `rm -r` on a mount took, however long before (from Linux 6.15).
- `history` missed a file whose directory was being removed, so an S3 abort and a completion could both succeed.
- A refused or failed upload gives its room back at once, as does a span that was stored twice. `put`, `import` and S3 refuse a file that cannot fit before they upload it. `df`, `status` and `tidewater_disk_unsaved_bytes` show unsaved bytes.
- Both scrubs read the page cache, and so missed rot. A slow move into a quota was confirmed before it was counted, and one onto an empty directory was not measured. `sync --contents` gave up on a copy that had to begin again.

**The mount**
- Readers in a writer's family got mixed bytes or zeros by `sendfile`. A shell read old bytes after `flock`, and a read-only SQLite reader old rows after a checkpoint.
- A reader that was stopped right after its open lost the file. A bind-mounted file could not be written.
- A link, an unlink, a full or failing spool, or another client's move could drop bytes whose `write`, `fsync` and close had succeeded.
- Unlocks, renames, children and SIGTERM missed a mapping's changed pages. A lock could be granted on old bytes or an old length.
- From afar, a truncation lost to earlier lines, a new file's directory could be removed, an untraced write got a lagging no, and link counts ran ahead.
- A process that appended and read could see two versions mixed. `ENOSPC` and `EDQUOT` come at `write` in more cases.
- After a cut of over ten minutes, a save in doubt was doubled or dropped. A relative's lock, an append or a move by link could let an outdated writer undo a save.
- No machine can move or link the saved part of a failed stream. After `kill -9`, the next mount keeps open files as unfinished versions, but for their last two seconds.
- A paused mount made SQLite call its database malformed. With `--cache`, a write could follow `..` to an old parent. Two strangers on one mount could map a file in an outage.
- A hung spool stopped the whole mount, files that were written in order had to fit in it, and logs lost lines to moves and to other files' `EDQUOT`. `rsync --preallocate` works.
- `git rebase`, old SQLite's dot-file locks, SQLite in a full quota, and reads through a bind-mounted file work.
- A log that is moved out of a full quota arrives with its waiting lines. A worker's touch of an inherited mapping let its parent undo a save. One mount could keep a lock from all others.
- `stat` through a bind mount gave an old length. SQLite's readers on a read-only mount blocked each other. `link` from afar, and a close on a starved mount, could give `ESTALE`.
- A `mv` elsewhere could publish the start of a job's output. An `io_uring`'s close succeeded before the save. A killed mapper left half a file.
- Growing a saved file uploaded zeros past its quota. Another machine's lines tore an untraced `writev`.
- A lock or a mapping could move a relative's reader to another version. An append under a lock could save zeros, and `sendfile` could give them.
- A `write` succeeded on room that had gone. A stopped reader lost its file while a metadata node was dead. Another user's close failed on a private mount.
- A listing that was resumed on a new descriptor skipped names. `/.snapshots` was dated 1970.
- A killed writer's half was saved when its mount was short of descriptors.

**S3, Python and import**
- An unknown S3 operation overwrote or deleted its object, and one put could kill the gateway. Slow callers no longer fill its memory or shut others out.
- Copies, retries, completions and aborts no longer undo confirmed writes. Metadata belongs to one version. `If-Range` and a presigned URL's parameters are honoured.
- A delete removes no quota or symbolic link. Each part of an upload needs the right to put its key, and a revoked key that this release made cannot be restored.
- Each S3 write is one conditional step, so a confirmed `dir/` is never pruned. An upload in parts purges history only at its completion. A list of ETags matches, and a listing leaves out a prefix with no key.
- pyarrow's `write_dataset` takes part in a transaction, fsspec's caches raise in an outage, and an append follows a moved file but no stranger's link in a sticky directory.
- Python took names with brackets for patterns, saved half files, and lost races in `touch` and mappers. A file that replaces a symbolic link is no more open than its target.
- `import` kept torn copies, got hard links and times wrong, and opened unfilled directories.
- An SDK's retry of a put, copy, completion or delete was refused, or applied twice. One that cannot tell now changes nothing, and gets 500. A copy onto an object, or a second `restore --at`, mislaid its metadata. `import` skipped files that were lost with a region.
- A Python transaction that could not fit its quota saved a part. A link into a closed directory failed `ls` and `glob`.
- An SDK's retry is told from a new call by a receipt that the shard keeps. A copy with other bytes of the same length got an object's metadata.
- Python's recursive `copy` left out a renamed file. `import` narrowed a copy's mode before it had replaced it.
- `init` refuses names, paths and addresses that cannot be meant. Errors name the line of a file that is not UTF-8, and what is wrong with a PEM file.
- A full quota could defeat the revocation of an S3 key that had been moved. A slow `put` lost the directories that it had made.

**A change of primary**
- With three regions or more, an old primary stops confirming writes before another is promoted.
- `retire-region`, `drain`, `remove` and `rejoin` acted on what they had read before a promotion, or from a lagging map. They now need the primary, and fail if they are overtaken.
- The export takes paths of any length, and records owners, modes, attributes and quotas. `rejoin` takes a region with empty disks. `admin add` reuses no id after a restore.
- A client that outlived a rejoin or a restore used paths, locks and versions of the lost history.
- `rejoin` stops the lost region's writes and lists all that it gives up. Its export, `lost-files`, `retire-region` and `check` name every entry. `drain` and `remove` refuse a lost region's nodes.
- A move keeps a diverged region's tree, and can be called off when its target has no majority. Of two promoted regions, one stops once they meet.
- `move-primary` could undo an overlapping `admin set`, or freeze the map. An emptied voter could depose the primary, and a late `drain` could undo its cancellation.
- Interrupted `admin` commands can be run again, and `status` says FAILING when too few disks take files.
- The old primary can be promoted if its successor is lost during a move. `status` says DEGRADED while a restore has left a file unreadable.
- With two regions, an old primary that lived on or came back confirmed writes that were then lost. The console shows the findings and advice of `status`.
- One purged version or special file ended `rejoin --export`. `lost-files` missed held versions, and named sound files while a storage node was down.
