# 3337: from a lagging region, `put --replace` took a file from its owner and closed it

**Found by** a tester of the clients and connectors. It was a regression of the fix of 3032.

**Showed.** A user saved a file of mode 644. Root in another region then ran `put --replace` under the umask 027, and the file became root's, with mode 640.

**Cause.** The open read the name in its own region, where it was still free. A free name counts as a file with the mode that the umask leaves, so the save took the real file for a more open one that had slipped in.

**Fix.** If what the region shows is not open to all, the open catches up with the primary and reads again. If it cannot, as in a cut, what the region shows stands: see [3526](3526-a-file-opened-in-a-cut-entered-a-strangers.md).

**Cost.** Outside the primary, one more round trip for each open of a closed file, or of a new one under such a umask.

**Test.** `3337-far-put-replace-closes-and-takes-a-fresh-file.py`.
