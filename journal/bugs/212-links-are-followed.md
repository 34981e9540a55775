# 212: `put -r --replace` and Python's `rm` went through links

**Showed.** A put to `/prices` replaced a file of `/archive`. `fs.rm(link, recursive=True, maxdepth=5)` emptied the target.

**Cause.** `put` accepted whatever led to a directory. `rm` took its paths from `find`, which follows a link at the top.

**Fix.** Below its target `put` accepts only a real directory. `rm` tries each path as a file first, and neither it nor its patterns enter links.

**Test.** `212-put-r-writes-through-a-link-outside-its-target.py`, `212-python-rm-of-a-link-empties-its-target.py`, `test_find_goes_through_links_and_rm_does_not`.

**Cost.** None.

**Holes.** `put -r --replace` followed a link that took a directory's place while it ran, and one that had a source's own name in the target. It now follows none below the path that
it was given (`Client::without_links_in_last`): `212-put-r-follows-a-link-that-comes-later.py`. Python's `put` and `copy` went through links below their target too, and now refuse one that is there when they come
to it: `test_a_copy_follows_no_link_below_its_target`. They, and `rm` with a `maxdepth` or a pattern, now write through the same
view, and so follow none that comes later either: `test_a_link_that_takes_a_directorys_place_during_a_call_is_not_followed`.
That compared each path with every path that the caller had named, which took 10 s for a list of 5,000 and grew with the square. It now looks up a path's ancestors:
`test_a_call_with_many_paths_does_not_compare_each_with_all_the_others`.

`get -r /a /b out` wrote through a link `out/a`, and `get /a /b out` put the first file inside a directory `out/a`. Only the target that the user has named is now followed or entered:
`transfers::get_of_several_paths_stays_in_its_target_and_gives_no_two_one_name`.

**A regression.** Python's `put` and `copy` of a pattern gave `ENOTDIR` if the target itself was reached through a link and two directories had to be made. Each directory on the way was held to the count of
names that had been meant for the last: `test_a_copy_makes_directories_in_a_target_behind_a_link`.
