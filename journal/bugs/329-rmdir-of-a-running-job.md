# 329: the directory of a running job was removed as empty

**Showed.** `find -type d -empty -delete` removed the directory of a job's unsaved output. The job exited with 0 and had no output.

**Cause.** A new file is hidden from strangers until it is saved, and `rmdir` counted only its caller's own.

**Fix.** Only in part: `rmdir` and a rename over a directory count every new file of the same mount. Between mounts the bug is open. That takes a claim in the
cluster for each new file, and an `rmdir` that waits for claims, which we have not built.

**Test.** `directory-of-a-running-job-is-removed-as-empty.py` now fails only for another mount.

**Cost.** A directory that lists nothing can give `ENOTEMPTY`.
