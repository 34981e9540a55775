# Noting that a file is unfinished before it is

## The problem

That a file lacked bytes was recorded after the failure: in the cluster for an output, in the spool for a stream that had failed, and in memory for a log or a private file. By then the mount could be dead or its spool full.
So `job > tmp; mv tmp final` could publish a part, or an earlier run's file: bugs 5401, 5409, 5410 and 5411. And a killed mount lost the last two seconds of a stream, 4167.

## The rule

Before a change is answered, the spool has either the bytes with a note, from which the next mount saves them, or an *intent*, which names the version that lacks them. A save takes the intent away.
It is in force once its mount has ended, and at the same mount point as soon as a save has failed unheard. A new private file needs none, since no name holds anything of it, so a plain create costs nothing more.

## Where an intent is kept

| | |
|---|---|
| One file of slots for each mount, with its room taken at the start | A rename would have to read the files of all mounts, and find them first. It also stays in a spool that is otherwise empty. Not built |
| The marks of `prefixes`, which are small files | They need a free block. And a mount of 0.3.0 with the same spool takes one that it cannot read for a failed stream, for 30 days. Not built |
| **A symbolic link for each name** | Chosen. It is made in one call, and its text is in the inode |

Mounts of one machine often share a spool, and a log that one of them writes must stay movable on the others. So the link has its mount's process id and start time, and counts only once that process has gone. A lock would have taken a descriptor for each file.
At first a failed save counted on all of them at once. An appender that lost a race on one mount then barred the rotation of its log on another, which `an_open_succeeds_whatever_another_mount_does_to_the_file_meanwhile` showed.

**Where it gives way.** A spool that hangs, or has no free inode, fails no write for the sake of an intent. The mount then knows it only in memory until the spool takes it. An output is marked in the cluster all the same.
Two mounts of one spool that write one name at the same time share one link, and the first save takes it away.

## The postscript

A note is replaced by a rename, which takes room and about ten system calls. To do that for each line brought a log from 8,500 to 900 lines a second in a trial.

| | |
|---|---|
| A note that says "to the end of the file" | It brings back bytes that a truncation has cut, and takes a gap for zeros. Not built |
| Writing the whole note over in place | After a power cut a synced note would name bytes that never reached the disk, and its older lines would be lost with them. Not built |
| **A field of fixed length in the note, with the end and a checksum of what was added** | Chosen. It needs no new room, and a note holds without it. A mount of 0.3.0 skips it |

## What it costs

Lines of 80 bytes from one writer, in a development build, with the spool on ext4, on a machine with ten times as many busy threads as cores. "In memory" is the same build under a lock, where no note is written.

| Three runs each | Lines a second | The mount's CPU for a line |
|---|---|---|
| In memory | 5,504, 4,508 and 2,840 | 17, 23 and 30 µs |
| Noted | 494, 667 and 712 | 165, 137 and 126 µs |

So the postscript is not as cheap as we had guessed. We take most of it to be the two hand-overs between threads, which that load makes slow, but have not measured that.
To write on the thread that has taken the request would spare them, and let a spool that hangs stop the whole mount again ([2303](bugs/2303-a-hung-spool-stopped-the-mount.md)).

A change to a saved file costs one `symlink` and one `unlink` for each save, and a redirection onto one also costs a write to the cluster. Those were not timed.
