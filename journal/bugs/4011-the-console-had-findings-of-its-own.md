# 4011: the console missed failures, blamed clocks for a cut, and gave no advice

**Showed.** It showed no trouble with writes while the primary refused new files. In a cut it said that the clocks of the other region were off, since their log time stands still. It never said what to do.

**Cause.** It judged the same nodes as `status` by a second set of rules, which had not kept up with the first.

**Fix.** The findings of `status` moved from `cli` into the crate `health`. The console shows them with their remedies, and its 166 lines of rules are gone. Its card of what is slow stays, since that needs two samples.

**What went with them.** The console no longer mentions an expiring credential, an overdue scrub, mended damage or a wrong clock. The alert rules have all four. It also asks each storage node twice more for each sample, and takes up to 3 s for one while leaders change.

**Test.** `in_a_browser` in `crates/cli/tests/e2e/console.rs` looks for the findings and the advice.
