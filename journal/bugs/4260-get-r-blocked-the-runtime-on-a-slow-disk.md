# 4260: `get -r` lost its instant on a local disk that was slow to make files

**Found by** the script of [3302](3302-a-cut-cost-a-walk-its-instant.md), which failed in about one run of four, before its cut had begun.

**Showed.** A `get -r` whose tree was removed meanwhile ended with "the tree of its instant is gone". Nothing had failed. Its local disk took 30 ms to make a file.

**Cause.** `get` copies 256 files at once, each in a task, and each task made its temporary file with a blocking call. So all 32 threads of the runtime waited for the disk.
The client first names its instant to a node 250 to 500 ms after it has taken it, and may have to dial for that. If the listing and the directories were done sooner, that work queued behind the files.
So the script failed more often on a quick machine.

**How we knew.** A preloaded library logged the client's `connect` and `writev` calls. Files began after 0.17 to 0.38 s. From then on the client's writes were up to 6 s apart, and the TLS handshakes that ended took 2 to 11 s, where a node is given up after one.
Four of those eight runs failed.

**Wrong guesses.**

- That the machine's disk was over 85% full, which ends a hold. That share is of a dev disk's own size.
- That two threads in place of 32 would make it fail every time. It held in six runs of six, on a busy machine. The listing was probably slow enough for the instant to be named first.

**Fix.** [3303](3303-get-r-named-no-instant-while-it-made-directories.md) had moved only `mkdir` off the runtime. Now making and renaming a file, a link, a FIFO or a socket go through `local_io` too.

**Option that lost.** `snapshot` could wait until a node has the instant. That adds a call, and often a dial, to each short listing, and the client would still miss its other deadlines. It was not built.

**Cost.** Four threads make local files, as they already wrote and synced them. It was not measured.

**Test.** `4260-get-r-names-no-instant-while-it-makes-files.py` stalls the disk outright. It failed in three runs of three before the fix.
