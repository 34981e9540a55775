# Replacing a mount under its jobs

## The problem

After a restart of a mount, open files and working directories gave `ENOTCONN` for good, and paths gave `ENOENT` for 4 s. So each upgrade meant draining every node.

## The options

| | |
|---|---|
| Hand the connection and the state to the new process | Drafts, locks and mappings are too much to serialize, and between two releases at that. Not built |
| Unmount lazily, and mount anew | It gave `ENOENT` for 0.2 s, and broke `getcwd` |
| Mount beneath, and detach the old one | There is no gap, and the kernel would end the old one at just the right time. But a detached mount breaks `getcwd` all the same. Not built |
| Mount on top | That of 0.3.0. No call failed in a trial by hand, but it puts one job in two mounts: bugs 5401 to 5408 |
| Refuse while a file is open to write or locked | A job whose working directory is in the old mount opens its next file there |
| **Mount beneath, and repeat a plain `umount`** | Chosen. Linux refuses that while any job is there. The swap has to wait, and needs Linux 6.5 |

## Mounting beneath

| The trap | What is done |
|---|---|
| `umount` succeeds while a bind mount is in use, and a rename then published half a file | The swap waits while this namespace has a bind, or while a mount lives that one of 0.3.0 has covered |
| If the old mount stops meanwhile, the next `umount` removes the new one | The new mount holds a descriptor of itself until the end, so Linux calls it busy. A look at the device alone would leave a race |
| A crashed mount with a job in it gives `EBUSY` | It is detached, by a descriptor and not by its path |
| A swap that is given up cannot take its mount from under the old one | A mount that ends, and that none has replaced, detaches the dead ones that come to the top |
| Two replacements wait, and the later one is killed | The earlier gives up as soon as the old mount no longer lies on it. Otherwise it would uncover a dead one |
| The old process exits at the `umount`, and systemd takes that for the unit's end | The new one holds a copy of the old mount, which is in no tree, until it has told systemd |
| Linux holds no mount between the two walks of an open | The old mount keeps itself busy meanwhile: [5404](bugs/5404-open-to-write-fails-at-the-moment-of-a-replacement.md) |
| Linux calls a mount idle while it still saves for a job that has left. We missed this one | The old mount keeps itself busy for that too: [6064](bugs/6064-swap-after-a-mappers-exit-lets-mv-publish-zeros.md) |
| A container's last close ends the old mount's connection before the release, and its output would stay marked | A mount that has left its mount point holds the output's file |

`MNT_EXPIRE` unmounts only what has not been used since the last try. We use it for a mount of 0.3.0 alone, since a job that polls in a tight loop holds it off for ever.

One question is left between the mounts: an attribute of the top gives the cluster and the kind of locks. The sections below on `/proc` and on messages are of the design of 0.3.0.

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

The unit's lines for a reload and a stop have not run under systemd.
