# 915: `status` said OK over a span that had come back to only one of its disks

**Showed.** A region had lost five spans. Two of its three storage nodes were paused when another region gave them back. After those resumed, `status` said OK and `admin wait-healthy`
returned, while the region had one copy of each, until the next scrub.

**Cause.** A span was struck off the list of losses once the disks that answered had it. A disk compares itself with its peers when it starts, but not when it was only out of reach.

**Fix.** Such a span goes on a second list in the registry, `Losses::incomplete`. Its volume counts as degraded, and it is tried again whenever all of its disks answer, until each has its block.

**Test.** `disks_that_were_out_of_reach_when_a_lost_span_came_back_are_given_it_too`.

**Cost.** The registry has a new table, and its log a new field. While the list is not empty, a silent node of the region cannot be removed, as with lost spans.

**Two holes, since mended.** The list holds 4,096 spans, and what the audit of a suspect volume fetched while disks were away was never put on it. Now a volume is audited again once one of its spans
comes off the list, so one span can stand for all of its volume. The audit lists one, and a full list still takes one of each volume. That costs one more reading of the records, during which
the volume stays degraded and `sync --contents` waits. See `disks_that_were_out_of_reach_during_an_audit_are_given_what_it_fetched` and `a_full_list_of_incomplete_spans_takes_one_more_for_each_other_volume`.

Two more holes in that are [1006](1006-a-disk-that-missed-an-audit.md).
