# 2538: a write to a link makes a public file

**Found by** a tester of the clients.

**How it showed.** A path showed a file of mode 600 through a symbolic link. After mode `w` or `put --replace` it had mode 644.

**Cause.** A link is replaced and not followed, and the new file got the mode of a free name.

**Fix.** `create_like_cp` gives the group and others no more than the link's target does. `cp` uses it too.

**Options that lost.** Following the link would let whoever can write a directory steer root's `put` onto any file.

**Cost.** One lookup for each file that may replace another. A link that the writer's region does not show at the open is not seen.

**Test.** `2538-python-write-to-a-link-makes-a-public-file-beside-its-target.py`.
