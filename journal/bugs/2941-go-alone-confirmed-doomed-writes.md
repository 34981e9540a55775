# 2941: `go-alone` confirmed doomed writes after an interrupted promotion

**Found by.** A tester of the fix of 2111, which caused it.

**Showed.** `promote` was interrupted while it waited out the lease. `status` then advised `go-alone`, which succeeded, and the next `move-primary` completed the promotion and gave the new writes up.

**Cause.** The promotion is decided before that wait, and neither command looked for a fence.

**Fix.** `go-alone` refuses, and `status` does not advise it, while any node in reach is fenced.

**Options that lost.** Having the primary's nodes decide would need a new kind of grant, and could see no further than the command does. It was not built.

**Cost.** One round of `status` more.

**Test.** `2941-go-alone-confirms-writes-after-an-interrupted-promotion.py`.
