# 2012: in Python a name with brackets removes another file

**Found by** the review of f470ff93.

**How it showed.** pyarrow's `delete_file` and a mapper's `pop` of `part[1]` removed `part1`.

**Cause.** Both pass plain names to `rm`, `cat`, `mv` and `copy`, which expand patterns.

**Fix.** `expand_path` takes a path that exists as itself. So it does with a missing one if the caller is pyarrow or a mapper, or a repeated delete would hit the other file. `copy` and `get` spell out the target, since fsspec would put the file inside it.

**Options that lost.** Overriding the methods of our mapper would leave out fsspec's own, and pyarrow.

**Cost.** One lookup for each pattern. While a file is named `*`, that path means only it.

**Test.** `2012-python-name-with-brackets-removes-another-file.py`, and `python/tests/test_names.py`.
