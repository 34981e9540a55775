# 891: `open` gave `ESTALE`

**Showed.** Four threads opened a file while another mount rewrote it.

**Cause.** The kernel walks a path again only once. The draft that its second walk had found could fail or end before the open arrived, and a create could lose its race twice.

**Fix.** The second walk of an open to read holds its draft too. An open to write shares the draft from that walk on, so a failure since then is reported by its `write` and `close`.
A create tries again by itself, and with `O_RDONLY` it opens the file of whoever was faster.

**Test.** `an_open_succeeds_whatever_another_mount_does_to_the_file_meanwhile`.

**Cost.** None.

**Hole.** The test failed in 2 runs of 14: an open with `O_RDONLY | O_CREAT` gave `ENOENT`. Its lookup had found a draft, which was saved and then moved away by the other mount before the open fetched its entry.
That now has the kernel walk again, as when the name has another file. In a loop of the same calls, 5 opens in 12,938 failed before, and none in 64,503 after.
