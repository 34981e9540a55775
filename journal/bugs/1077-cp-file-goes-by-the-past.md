# 1077: Python's `cp_file` goes by its region's past (open)

**Shows.** In a cut, `cp_file` of a source that only the primary has gives `ENOENT`, where `copy` gives `EROFS`. `get_mapper(root, create=True)` succeeds and makes nothing if the region still shows a root that has been renamed. Nothing is changed or lost.

**Cause.** As in [933](933-pythons-write-was-answered-from-the-past.md): both decide by a read, and do not catch up first.

**Left to try.** Nothing has been built. `cp_file` could run within `_up_to_date`. The mapper's look is fsspec's own.

**Test.** `test_cp_file_does_not_go_by_what_a_cut_off_region_shows`, which is expected to fail.
