# 5220: files below 2,048 directories never expire

**Open.** No fix has been tried.

**Found by** the review of b8b6e82a.

**Shows.** A file 2,050 levels down was still there after 44 s, under an expiry of 2 s (J8). Any user can so keep files in scratch for good.

**Cause, by reading.** `chain` (`metadata/src/policies/queries.rs`) gives up at `MAX_DEPTH`, and `warrant` takes that for "no expiry". The removal's path could not be longer either.

**Fix left to try.** Refuse a `mkdir` or a move beyond that depth.

**Test.** `5220-files-below-2048-directories-never-expire.py` is expected to fail.
