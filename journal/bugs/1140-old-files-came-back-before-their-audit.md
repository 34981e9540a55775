# 1140: disks lost old files again that had come back before their audit saw them

**Showed.** In the simulator, as in [1056](1056-an-audit-fetched-old-files.md). But the lost copies were fetched by a reader, or by a pass of the audit whose report was lost.
The pass that counted found them whole. The disks then lost that moment too, and `sync --contents` returned 0 with none of those blocks there.

**Cause.** The fix of 1056 depended on the audit itself seeing a span missing, and on its report arriving. Readers and repairs bring spans back too.

**Fix.** It no longer matters who fetched what. The audit after a restart reaches back by a margin more, a quarter of `abandon_after`, and so covers what an earlier one got back within that margin.
An audit that ends later has the registry note its volume first, as in [1005](1005-new-blocks-of-old-files.md), so that the next one reads all records. This replaces the fix of 1056. No layout has changed.

**Not chosen.** Noting the volume after every audit needs no margin. But one power cut, with one node that returns late, would then have all records read.

**Test.** `and_so_are_those_that_a_reader_fetched_before_the_audit_saw_them`, `and_those_that_an_audit_fetched_whose_report_was_lost`, and that of 1056.

**Cost.** By default the audit after a restart covers 36 hours of files, in place of 30. If it ends over six hours after a disk of the volume got its youngest block, the next audit that reaches back to that time
reads all records. That takes a long outage, a long audit or a quiet disk, and then a second restart or a node that returns late. None of this has been timed.

The margin covered only one repetition. [1200](1200-the-same-blocks-lost-three-times.md) has since replaced it.
