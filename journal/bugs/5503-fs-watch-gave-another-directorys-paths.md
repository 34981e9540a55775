# 5503: `fs.watch` gave the paths of another directory after a move

**Found by** the review of b8b6e82a.

**Showed.** After `mv /ticks /ticks.old; mkdir /ticks`, a file that was added to the old directory came with a path in the new one.

**Cause.** A watch follows its directory, and Python joined each name to the path of the call.

**Fix.** The iterator checks that the path still leads to the directory, for each batch and every 10 ms within one. While it does not, a change has no `path`. It is also a class now, since a generator ended in silence after any exception.

**Options that lost.** To end with `ESTALE` breaks consumers that use only names, to whom following a move is promised. To find the new path needs a search of each parent, which the user may not be allowed to list.

**Cost.** One lookup for each batch.

**Test.** `watch/5503-*.py`.
