# 5604: `admin add` takes a metadata node with no `mark_dir`

**Open.** No fix has been tried.

**Found by** the review of b8b6e82a.

**Shows.** The command exits with 0 and says only how to start the node, though deployment.md calls `mark_dir` required.

**Cause, by reading.** The option is optional, as it must be for a storage node, and nothing demands it beside `--data-dir`.

**Fix left to try.** Demand it. Scripts that add nodes without one then need a step in the changelog.

**Test.** `5604-admin-add-takes-a-metadata-node-with-no-mark-dir.py` is expected to fail.
