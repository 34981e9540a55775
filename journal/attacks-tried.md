# Every attack that was tried, and what it found

Bold is what happened before the fix. [attacks.md](attacks.md) has the figures, and [docs/running/security.md](../docs/running/security.md) what holds today.

| Attack | Outcome |
|---|---|
| No certificate, a forged or expired one, another cluster's | refused in the handshake |
| A revoked one: new, on an open connection, under load | nothing is served once `admin revoke` has returned, but by a node that it names as not reached |
| A connection that outlives its certificate | **was served for ever**; now closed |
| Reading a file of mode 600 in an open directory by raw calls | **gave its bytes**, as did its id from a listing, the history or an inode number; now veiled |
| Another uid or gid, directly or passed on from another region | refused |
| Leaving out a group that is shut out | **was accepted**; now refused |
| A closed directory's id, with or without claimed ancestors: reads, history, restore, writes | refused |
| The id of an open directory below a closed one, to read or to write | **was accepted**; now refused |
| A directory's inode number, which `/proc/locks` shows to all | **gave its id in four guesses**; now a hash of it |
| The past of a directory that has been moved into the open, by id, by `ListRemoved`, by a restore, or in a region that lags | **gave the old versions**; now refused |
| Reading a node's data, or a dev cluster's, as another local user | **was possible** except under systemd; now mode 600 |
| Planting a node's high-water mark in `/dev/shm`, as another local user | **stopped a region's reads**; now only a file that nobody else can write is believed |
| Saving under another file's id, and so naming its spans | **was accepted**, unless that file and the new one both had blocks; now refused |
| Erasing, overwriting or planting blocks as a client | refused |
| A writer who stores two texts with one CRC, in two regions or two copies, or parity that disagrees with the data | **each reader got its own text**; now [refused](one-text-for-a-span.md) |
| A user who saves a file without writing its blocks | **turned `status` to FAILING**; now refused. A `host` is trusted not to |
| A storage node that serves other bytes with the right CRC32C | **readers took them**; now each page is [proved against the span's digest](bugs/895-forged-block-is-read.md) |
| Reading or restoring the past of a file or directory that `chmod` has closed | **gave its bytes**; now refused |
| Restoring a version from before `chmod` took the right to write, or out of a directory that has been closed | **was accepted**; now refused |
| Pausing the name of another user's symbolic link | **kept its owner waiting for 10 s**; now refused |
| Naming hundreds of thousands of open files that do not exist | **held up the pins of others' stopped clients**; now each user has their own turn |
| Times in the far future | refused, and no clock moves |
| A client that poses as a node, calling or serving | refused |
| A storage node that writes the log, acts as root, sends a map, or erases abroad | **all were accepted**; now refused |
| Mute handshakes, half a frame, garbage, oversized frames | dropped; others are served |
| One user who drips long frames, or floods a node with calls or connections | **shut everybody out**; now has a share |
| One user who asks for listings and never reads them | **took 4 GB and stalled a node for 22 s**; now bounded, and takes turns |
| One user who reads the past of a directory with 2 million removed files | **stalled everybody for seconds**; now [in short steps](history-and-listings.md) |
| Idle connections to the metrics port or the console | **held up every request**; now the oldest goes |
| The console without its token, or with hostile paths and names | refused, or shown as text |
| inotify on another user's closed directory, through root's mount | **showed the names in use**; now refused, and so is `O_PATH` |
| Reading a private file's old bytes once its replacement is made public by `fchmod`, as `cp -p` does | **gave them**, in the history too; now what lets more users in waits for the save |
| Creating a name that another user has open as a new private file, or moving a file onto it | **her bytes were saved into his file**; now her save is refused |
| Renaming onto a name that another user has claimed with `O_EXCL`, in a sticky directory | **was accepted**; now refused |
| Renaming onto an ancestor's new file in a sticky directory, or trying to `chown` or move a file that it has open | **dropped its bytes, or published half of them**; now refused first |
| Writing to a set-user-id file that an ancestor has open as root | **left it the bit**; now cleared |
| Another user's socket or FIFO of mode 600, through root's mount, by name or by `O_PATH` | **was open to all**; now refused, or leads nowhere |
| Appending to a file of mode 622 as if it were new, and opening it again by `/proc/self/fd` | **gave its bytes**; now refused |
| Opening a file that an ancestor has open to write, after a `chmod` on another mount | **was judged by the old mode**; now refused |
| Prefetching a file whose contents are out of reach, by `fadvise` or in hundreds of threads | **stopped every read on the mount**; now for a few seconds |
| Mapping a page that never comes over the path of a call that is under way | **hung all who used that directory**; now the mount goes on without the path |
| Escape sequences in a name | **reached the terminal of whoever listed it**; now `?` |
