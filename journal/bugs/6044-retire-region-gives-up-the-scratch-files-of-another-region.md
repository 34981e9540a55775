# 6044: `retire-region` gives up the scratch files of another region

**Open.** No fix has been tried.

**Found by** a tester of the operator's tools.

**Shows.** With the north cut off, `retire-region west` lists a file of which the west never had a block, and does not name the north (O6). That pushes the operator to `--lose-files`, which covers the west's own files too.

**Cause, by reading.** `other_regions` (`cli/src/admin/regions.rs`) drops a region that it cannot reach in silence, and `list_lacking` lists whatever the rest lack.

**Fix left to try.** List only what the leaving region holds or wrote. Name each region that could not be asked, and say "retry" if it is to keep a listed file.

**Test.** `6044-retire-region-gives-up-the-scratch-files-of-another-region.py` is expected to fail.
