# 1036: deaths that are still misjudged with a direct descriptor of an `io_uring` (open)

**Shows.** What [703](703-killed-io-uring-writer.md) has left. On a kernel that names no thread in a `RELEASE`, such as Linux 6.18, a killed writer's file is saved in three cases:

- It had created the file and not yet written: `killed-io-uring-creator-leaves-an-empty-file.py`. The kernel makes the inode only after the answer to `CREATE`, so the fanotify mark waits for the first write.
- The mount is not root's. It can neither open an inode by its handle nor learn who closed it. So it saves even if the writer had a plain descriptor too, whose flush showed the death: the direct one may have been closed.
- A living process has closed another open of the draft to write since the first unsaved change through a ring. Close events do not say which open they are of, and a doubt must save.

**Left to try.** For the first, a mark on the directory.
