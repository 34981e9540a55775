# Inodes, when a file is replaced and the kernel may cache nothing

Which file a name shows, and how an open finds its draft, have [changed since](file-versions-on-a-mount.md).

**Replacing.** `open` with `O_TRUNC` arrives for the old file's inode. If it succeeds, the kernel empties that inode's page cache and
sets its size to 0, under every reader and mapping. We could have made all reads bypass the cache, and given up `mmap`. Instead the
open fails with `ESTALE`; the kernel walks the path again, and for that one thread the name leads to a new inode. It costs a second walk.

**Which file a name shows meanwhile.** The cluster's, if it has one; otherwise the draft. Showing the draft first would be more like a local
disk, but a reader on the writer's machine would get half a file where every other machine gets a whole one.

**Round trips.** With no caching, the kernel looks up every component, and asks for attributes again after the last. We answer that second
question from the lookup, for files, and do without `default_permissions`, which would ask it at every component. So a `stat` or an open
was one request a component, until [the scout](mount-paths.md). Readdirplus saves nothing while names may not be cached, and is off.

**Numbers.** They come from the random part of the id, so every mount agrees. A writer chooses that id, and the page cache is kept by inode,
so two entries share an inode only if their contents and their place agree. A draft needs its number before it has an id,
and a second upload needs a second id, so a draft keeps its writer's key, from which `Client::create_with` derives the same random part.

**A rename that never arrives.** An audit had two mounts make the same rename at once, and both got 0 in 20 of 287 races. The kernel looks up
the source and then the target. If the other mount's move falls in between, both are one inode, and a rename between hard links does nothing.
An inode for each name would cure that, but our FUSE library shows the kernel's node id as the inode number, a moved file would lose its
cache and its locks, and a moved directory those who are in it. Instead, a thread whose last request found the same inode under another name
gets `ESTALE`, and the kernel starts the rename over. It gets it twice, since the first error only drops a cached name. A thread that `/proc`
shows to be in another system call is spared.

**It still happened.** A second audit saw two winners once in about 12,000 contended calls, and then in 25 of 159 races over a file that had been
moved back. We suspected other threads, but one is enough. If the kernel has the target's name cached and the lookup does not confirm it, because
the name is gone or leads to another file, the kernel looks a second time. We remembered only a thread's last lookup, so the first look at the
target erased the source, and a move before the second went unnoticed. The source is now kept through both, whatever the first one says. A test
that leaves the cached target out of date had two winners in 20 of 400 races before, and in none after. This still rests on the order of the
kernel's lookups. A new generation for each name would not, but the kernel then fails every descriptor that is open on the old one.

**So an inode now has one name.** The refusal could not tell apart callers outside the mount's pid namespace, and did not know a 32-bit
program's system calls. Our objection to the cure was wrong: the library ties the number to the node id only in a *lookup's* answer, and `stat` shows
the answer to the request for attributes that follows. So what another mount has moved gets a new inode, and shows its old number. Readdirplus had to
go, since it would show the node id. Generations went too. We removed the refusal as well, and had to put it back: without it the loser of a
`RENAME_NOREPLACE` gets `EEXIST` from the kernel, where `ENOENT` is right. Only that errno rests on it now. The price is the rest of that
objection: a move by *another* mount costs the page cache, leaves locks behind, and breaks `getcwd` inside.

A moved directory has two inodes for a while, so its lock no longer keeps two renames on this mount apart. An entry that was looked up through both
therefore gets a new inode even from our own rename. A draft cannot, so two processes that rename one draft at the same instant, through the old and
the new inode of its directory, might both get 0. We have not seen that.

**And a directory's inode has one parent.** An audit got `ESTALE` from paths below a directory that another mount had moved, for as long as its own
mount was busy with unrelated moves: a subdirectory kept its inode under the new parent, and the kernel regrafts one only if it can take the mount's
rename lock without waiting. A directory now has an inode for each of its parent's, so the price above is paid by the directories below a moved one too.

**What else the kernel decides from lookups.** `mkdir`, `symlink`, `unlink`, `rmdir` and `open` either fail on one lookup, which was true when
it was made, or ask the mount, which asks the cluster by name. So does a rename whose source was replaced meanwhile. Two cases are left. A rename
can fail with `EEXIST`, `EISDIR` or `ENOTDIR` over a source and a target that never coexisted. The source was then missing at some moment, so only the
errno is wrong. We left that: to look at the source again we would have to know where one system call ends and the next begins. And after a `rmdir` or
a rename, the kernel marks as dead the directory that it *found*, which another mount may have moved to safety. While anyone held it, its new path
gave `ENOENT`. Such a directory now comes back as a new inode.

**Memory.** These figures are from when readdirplus was on. The kernel forgets inodes only under pressure, so beyond 100,000 files the mount asks it to. Listing a million entries still
peaked at 385 MB. We guessed that those requests could not keep up, and had the kernel refuse inodes in listings instead: 418 MB. Counting
showed the table had stayed near its bound; most of the memory was the allocator's huge pages, with 32 threads. With 8 threads and no huge
pages, 400,000 listed entries levelled off at 87 MB. The mount now has 8 threads, and keeps the huge pages: the million peak at 241 MB.

That was with one caller. When we had 16 processes share the `stat`s, only to make the test quicker, it peaked at 1,238 MB: the first guess was right
after all, once there is a crowd. To drop a name the kernel takes its directory's lock for writing, and gets it once for each batch of lookups. Now 64 threads
drop names, each getting one in a turn, and the peak is 307 to 329 MB; 64 callers on 400,000 entries took 340. More callers than that in one directory did outrun them, and
directories were never dropped: see [bug 320](bugs/320-unbounded-inodes.md) for what is done now.

**A mount must not call itself.** It once learned its device number from a plain `stat` of its root. An audit killed it during that call: the thread
waited for its own dead process, so the connection never ended and callers hung until `umount -f`. It now asks only for what the kernel has cached.

**Speed** has [its own page](mount-speed.md) now. The first runs were on 32 cores at a load average above 200. There, one thread published 4 KiB in 3.4 ms and 2 MB in
14 ms, moved a file in 5 ms, and read one stream at 290 MB/s, with the cluster on tmpfs. A minute earlier the same runs took 2 to 10 times as long.

**A detour that nobody takes.** The kernel walks a path again only once. If an `O_TRUNC` open had used that up in a race, the
`ESTALE` that starts its detour reached the program, and for a while that thread's lookups of the name led to an empty draft.
An audit saw it after 30 of 30 such failed opens. A detour now leads only a thread that is in an open.

**An unlink that removed nothing.** An unlink that found a draft waited for its close. If that close then failed, because another
mount had taken the name, the unlink still said that it had removed the draft: 83 times in 1,733 races of an audit. It now goes
on to the cluster whenever the draft has ended meanwhile, however it ended.

**And one that removed two things.** The same test failed again on a busy machine, 6 times in 600. If another mount saved the name while an `O_EXCL` draft
was open, its writer's unlink took the draft *and* that file, by the rule for a draft that replaces one. So a job that gave up a lock file could remove
the winner's. The rule now holds only for a draft that does replace.
