# Importing a tree

A firm that moves in has 2 billion files on NFS. `put -r` dropped owners, times and attributes, held the whole tree in memory, and said "already exists" when run again.
`rsync` through a mount was 28 times slower, and turned a file of mode 600 with an ACL into one of mode 660.

## Resuming

| Option | Verdict |
|---|---|
| A local log of what is done | It is lost with its machine, cannot be shared by parts, and says nothing of a source that has changed since |
| A marker attribute on each copy | It shows in users' `getfattr`, and takes from their 4,096 bytes |
| **Size and time of modification, saved in the same step as the bytes** | Chosen. The save already takes a `Change` and attributes, so no half-imported file exists and there is no state at all |

A second run costs one lookup for each file, in the caller's own region. We first meant to list each directory instead. But a listing has no attributes or link targets, and a directory of 10 million names would have to be held in memory.
Files in a directory that this run has just made are not looked up.

## The order of work

`put -r` makes directories level by level, and then saves files, which needs the whole tree first. Here one thread walks depth first, and each entry becomes a task that waits only for its own directory.
A directory's time moves with each write in it, so its attributes come last. We use no count or barrier for that: each task holds the directory by an `Arc`, and the one that lets go last finishes it.
With several parts each does so after its own writes, so the last write is always followed by a right time.

A directory is made with mode 700. With its final mode and the importer as its owner, the importer's group would have had the source group's rights meanwhile.

A user's import has one trap: a finished directory may be read-only, to a second run or to a slower part. Opening every directory first would cost an unchanged tree two writes for each. So a write that is denied opens the directory and tries again.

## ACLs

Copying the mode is wrong twice. The group's bits of a file with a POSIX ACL are its mask. And an entry can *withhold* a right, as `user:eve:---` does on a public file. So the group keeps only what it and every named user had, and others only what every named user and group had.
An NFSv4 server shows an ACL for every file, so treating each as unknown would have closed the whole tree. One that names nobody is ignored.

## Hard links

They become separate files, and are listed. Sharing the bytes needs a `link` in the cluster.

## A trial as users

Somebody who had not written it imported as root and as a user: links, pipes, devices, unreadable files and directories, 300 levels, `.` and `src/` as the source, and a link, a file and an existing directory as the target.
Three parts filled read-only directories together from another region. A cut gave 74 and then 69, and the run after it verified all 4,000 files. No bytes were lost or wrong.

| Found | Now |
|---|---|
| [A full cluster left unfilled directories open](bugs/1374-an-import-that-stops-opens-unfilled-directories.md) | they stay closed |
| `src/f: no such file or directory`, when it was the target that was missing | the cluster's refusals say so |
| A target that could not be made was blamed on the source, and the whole source was still walked | the run ends at once, and names the target |
| A user's copy of another's file of mode 044 was closed to that user, so `--verify` failed | the new owner may read it |
| Holes, and a time after 2262, were lost without a word | they are listed |

## Speed

[Beside `put -r`](figures-of-06cc586.md) it is faster for small files from another region, since it has more in flight and no levels to wait for. In the primary it takes 1.4 times as long for small files. We guess that is the second write to each directory, which goes through the coordinator.
