# 217: a data set left out a linked directory

**Showed.** pyarrow read too few rows, and a recursive `get` made an empty directory.

**Cause.** `find` called the link a directory, and did not enter it.

**Fix.** `python/src/tree.rs` enters links in the same snapshot, except those that lead to a directory on their own path.

**Test.** `217-python-data-set-leaves-out-a-linked-directory.py`, `test_find_goes_through_links_and_rm_does_not`.

**Cost.** One more request for each `find`.

**A hole.** A recursive `put` made an empty directory of a local link to one. It now enters the link, unless it is given a `maxdepth` or a list: `test_a_recursive_put_goes_through_local_links`.
