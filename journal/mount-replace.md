# Replacing a mount under its jobs

## The problem

After a restart of a mount, open files and working directories gave `ENOTCONN` for good, and paths gave `ENOENT` for 4 s. So each upgrade meant draining every node.

## The options

| | |
|---|---|
| Hand the connection and the state to the new process | Drafts, locks and mappings are too much to serialize, and between two releases at that. Not built |
| Unmount lazily, and mount anew | It gave `ENOENT` for 0.2 s, and broke `getcwd` |
| Mount beneath, and detach the old one | There is no gap, and the kernel would end the old one at just the right time. But a detached mount breaks `getcwd` all the same. Not built |
| **Mount on top** | Chosen. No call failed in a trial by hand. Each replacement leaves a dead entry in the table of mounts until the last is unmounted |

## When the old mount may exit

Linux says that a mount is unused only by unmounting it, which the one on top forbids. Open files are known, but a working directory, an `O_PATH` descriptor, a mapping of a snapshot's file and a container's copy of the mount send no request.
So the old mount reads `/proc` once a second, beginning with the holder that it found last, and exits after two empty looks with no request between them.
It cannot see an `O_PATH` descriptor that is on its way through a socket, or a namespace with no process. Callers outside its pid namespace keep it until SIGTERM.

## `job > tmp; mv tmp final`

The job writes through the old mount, and `mv` comes to the new one. The file is marked as cut short until the old mount has announced its end, and the release comes only after the job has exited, so `mv` could get `EPERM`. A new file that is renamed before its close would not be there at all.
With a working directory in the old mount the same happens the other way round. So all generations know each other, and the one that renames first has the others do what they would before their own rename.

**What failed.** We thought that an open file follows another machine's move. Only a stream does, and the test's private file got `ESTALE` at its close. The others are now told of the rename afterwards.
To keep their drafts frozen across it would close the moment in between, but two generations could then wait for each other. A private file's save in that moment gets `ESTALE`, as with two machines.

A paused generation makes the others' renames wait, and then give `EAGAIN`.

They find each other by an address in a `trusted.` attribute of the mount's top. A fixed name could be taken by any user, and a file in `/run` would outlive a crash.

## After a crash

The unit unmounted a dead mount at once, and a new mount cleared one away before it mounted. Both showed the empty directory beneath. Now the next mount goes on top of the dead one. fuser opens the mount point first, which a dead mount refuses, so root makes that one `mount` call itself.

The unit's lines for a reload and a stop have passed `systemd-analyze verify`. They have not run under systemd.
