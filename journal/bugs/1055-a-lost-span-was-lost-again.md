# 1055: a lost span counted as back though its disks had lost it again

**Showed.** In the simulator, a region fetched its lost spans, and their disks came back from snapshots that lacked that moment before the registry had logged the return. If all disks of a volume went back, `sync --contents`
returned 0 with none of those blocks there. If some did and the other region went away, a span with two or three of its six blocks was no longer counted as lost.

**Cause.** This is [916](916-a-copy-lost-in-its-last-moment.md) for the list of lost spans. The report of the return came after the news of the second loss, and overruled it. The registry did not yet know that the volume had new blocks of
old files ([1005](1005-new-blocks-of-old-files.md)), and a disk's report of a span that was still listed changed nothing. The check of [1007](1007-a-copy-outlasted-its-first-blocks.md) took an unreadable span off the list too, as merely incomplete.

**Fix.** The entry that takes a span off the list also has its volume audited, unless the span's file was purged.

**Test.** `lost_spans_that_are_lost_again_before_their_return_is_logged_are_fetched_again`, `or_they_stay_lost_if_the_other_region_has_gone_meanwhile` and `and_it_stays_lost_until_then`.

**Cost.** After lost spans have come back, all records are read once more. Until then `status` says DEGRADED, and `sync --contents` waits. That has not been timed.
A fencing token for each lost span would avoid the audit, but would change the registry's log.
