# 2630: an upload that cannot fit purges its user's history

**Found by** a tester of the fixes to quotas and S3.

**How it showed.** `upload_file` of 40 MB into a quota of 25 MB failed, and the object that the user had deleted before could no longer be restored.

**Cause.** Each part was a save of its own, to which history gave way.

**Fix.** A part's request says that it spares the history. Only the leader reads that, so it needs no `finalize`. If the part does not fit in the free room, the upload borrows: its directory stops counting, and the gateway asks for each part whether the whole would fit under the object's name. That is how a plain put is judged while its blocks are uploaded. The completion purges.

**Options that lost.** The ledger could grant parts beyond the limit and collect at the completion. But the quota would be exceeded for up to a week, and each other user's write would have to purge that excess from their own history, or be refused. It was not built.

**Cost.** Borrowed parts take disk that `quota list` does not show, for each user up to the free room and their own history. Parts that are saved in the same moment do not see each other. Each borrowed part lists its user's uploads. A gateway of 0.2.0 purges as before.

**Test.** `2630-s3-upload-that-cannot-fit-purges-all-removed-files.py`, and `crates/cli/tests/e2e/s3/test_quotas.py`.
