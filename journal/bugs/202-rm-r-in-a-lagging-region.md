# 202: `rm -r` in another region emptied a published directory

**Showed.** After `mv /stage /published` had returned, `rm -rf /stage` in the west emptied `/published`.

**Cause.** `remove_all` found each directory's id once, and removed by that id.

**Fix.** Each listing and removal carries the whole path from the caller's, links included, and the deciding shard checks it. If it is stale, the removal starts over at the top.
Once it has removed something from one directory, it leaves alone another that takes the top's name.

**Test.** `202-rm-r-in-another-region-empties-a-published-directory.py`.

**Cost.** A move or `chmod` within the tree makes `rm -r` list what is left again. Below 2,048 levels only the upper directories and the last are checked.
