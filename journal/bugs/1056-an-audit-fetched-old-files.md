# 1056: disks lost the old files that the audit after a restart had just fetched

**Showed.** In the simulator, all disks of a volume lost their last moment, and the audit was held up for longer than `abandon_after`. It then fetched the lost copies, and the disks lost that moment too.
`sync --contents` returned 0 with none of those blocks there.

**Cause.** The registry notes that a volume has new blocks of old files only after an audit of a suspect volume ([1005](1005-new-blocks-of-old-files.md)). The audit after a restart can fetch such files too.

**Fix.** If that audit has to fetch a file that is too old to be open, it reports the volume as suspect. The disks did lose blocks, and the audit that follows is noted.

**Test.** `files_that_had_grown_old_when_the_audit_after_a_restart_fetched_them_are_fetched_again`.

**Cost.** One more reading of all records in that case, during which the volume is suspect. A power cut that loses nothing costs no more than before.

[1140](1140-old-files-came-back-before-their-audit.md) has since replaced this fix.
