# Failing at `write`

**Problem.** Programs that ignore `close` must learn at `write` that the cluster is full or cut off ([1303](bugs/1303-writes-succeeded-that-could-not-be-saved.md)), and a healthy write must cost no request.

**Options.** Only the last was built.

1. *Learn from failed saves.* The first file is lost in silence, and it may be the only one.
2. *Poll.* 40,000 idle mounts would send 40,000 requests a second, and still be a second late.
3. *Ask at each open, or each few megabytes.* That is a request for a healthy write.
4. *Nodes post it.* They already announce maps on open connections. An outlook is also sent when a client connects.

**What is posted** is a number, not a flag, since a file of 16 MB does not fit in 8 MB though the cluster is not full. It is half the room, and is posted again when it stops being true or is under a quarter. A draft that needs more asks for the exact figure, four times a second at most. A node's word that it is cut off is checked by a request too, since it may be alone in that.

**What a refused write leaves.** Ending the draft, as a full spool does, would leave a database unusable until it is opened again. Refusing only the write would let `cp` replace a good file by a prefix that fits. So a private file is not saved until a later write has succeeded, and that write needs as much room as the refused one. A log just lacks those lines. Any other stream ends, so that its mount will not rename it.

**Wrong guess.** The write first waited with its draft locked. Each child that its process then started hung, since `exec` flushes the file.

**What is left.** The room is the sum over the disks, so a file just under it can still fail at close, as can writers that fit one by one and not together. A cut is known after 1.5 s. A mount that has lost its own region's nodes hears nothing, and a file that is written wholly before a cut can only fail at close.
