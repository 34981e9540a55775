# 212: `put -r --replace` and Python's `rm` went through links

**Showed.** A put to `/prices` replaced a file of `/archive`. `fs.rm(link, recursive=True, maxdepth=5)` emptied the target.

**Cause.** `put` accepted whatever led to a directory. `rm` took its paths from `find`, which follows a link at the top.

**Fix.** Below its target `put` accepts only a real directory. `rm` tries each path as a file first, and neither it nor its patterns enter links.

**Test.** `put-r-writes-through-a-link-outside-its-target.py`, `python-rm-of-a-link-empties-its-target.py`, `test_find_goes_through_links_and_rm_does_not`.

**Cost.** None.
