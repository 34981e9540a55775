# 122: `status` said OK over disks that were rolled back by a moment

**Showed.** All disks came back from copies that lacked their last second. A saved file was unreadable, and `status` said OK.

**Cause.** A disk's generation reaches the registry after the writes that it stands for, so such a copy looks like a disk that was only restarted.

**Fix.** A disk that has been restarted, and compared with its peers, asks whether any of those is checked. If none is, it logs the volume, which then counts as degraded
until it has been compared with the records of the files that could have been open when the disk got its youngest block (`keeper/restarts.rs`). An open file is looked
for by [its close](102-open-files-across-a-repair.md).

**Test.** The script, and `so_does_one_whose_disks_lack_only_their_last_moment`.

**Cost.** After a power cut of a whole region, one node looks for the blocks of the last 30 hours' files, with the default `abandon_after`. Until it is done `status` says DEGRADED
and `sync --contents` waits. That has not been timed on a large cluster. There is a new call, and a new field in the registry's log and table of losses.

**A hole, since mended.** A span that vanished from all of its running disks left the scrub nothing to find, so `status` said OK even after a read had failed. A reader now tells those in its region,
which fetch the span from another region or report it as lost, unless their region has yet to copy it. See `a_span_that_has_vanished_from_all_its_disks_is_lost_once_a_reader_has_missed_it`, and the test after it.

The audit also missed copies that were being reported ([916](916-a-copy-lost-in-its-last-moment.md)), and new blocks of old files ([1005](1005-new-blocks-of-old-files.md)).
