# 208: `mv a/log b/log dir/` destroyed one of the two

**Showed.** `mv`, `get` and `put --replace` exited with 0, and left one file of two.

**Cause.** Each source was given its destination alone, so the second replaced the first.

**Fix.** `paths::destinations` works out all of them first, and refuses the command if two are equal.

**Test.** `208-mv-of-two-files-with-one-name-loses-one.py`.

**Cost.** None.

**A hole.** Python's `copy`, `put` and `get` of a list kept one file of two, and `mv` with a list of targets destroyed one. `mv` now refuses before it begins, and the others when they come to the second file:
`test_two_sources_never_get_one_target`.

**More holes.** A source that ends in `.` or `..` puts what it holds beside the others, and a link in the local target can lead two sources of `get` to one file. Both kept one file of two, and are
now refused: `transfers::put_gives_no_two_files_one_name`, `transfers::get_of_several_paths_stays_in_its_target_and_gives_no_two_one_name`. `get` finds out when it comes to the second file.
