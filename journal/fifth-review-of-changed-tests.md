# Fifth review of changed tests

Somebody who changed none of them read each hunk that removes a line from a test, a test's helper or a script since `b0b17178`, the tests inside source files too. New tests were not judged.
The question was whether each is as strict as before, and whether each bug that became a limit ends in a true, loud refusal.

## Bugs that became limits

| Bug | The test now | Judgement |
|---|---|---|
| 4403 | It demanded the move of an output that was removed while open and then restored. It demands `EPERM`, that no file appears, and that a copy moves and is whole | Loud, and it changes nothing. The test is stricter than the expected failure was, which any error satisfied. The cluster cannot tell this output from one that was cut short, but its mount can. So the limit is a choice, and the bug's page names the write that would end it |
| 3145 | It demanded the stored outcome after a set's outage of twenty minutes. It demands "unknown", and that the save is then found with the same version and time | "Unknown" is true and loud. **The bug had a second half, which no test shows:** a day's outage gives up unsaved uploads. K62 admits that, and the row in limits.md should too |

Its author first compared the time that `find_forgotten_save` gives, which failed. That time is only a lower bound. The test compares the listed entry's time with the outcome's, so nothing was lost.

## Changed after it had failed

The model of backups lost a span on its seed 2. It now waits 3 s before it looks for each repair, and purges nothing until the three repairs are done. Its seeds, load and assertions are the same.

**The old test was wrong, and the new one still demands more than B4 does.** `until_repaired` takes any rise and fall of the degraded volumes for a repair, so three disks of one span went within 1.3 s. B4 allows two failures since the instant, and the test still has four.
Two things remain. Why the count rose and fell so soon was not confirmed, and the 3 s are a guess, though in simulated time. And no test now purges a file between two failures, which B4 does cover.

## As strict as before

| Test | Change |
|---|---|
| The script of 4503 | Its range copy is mended, so it passes as one of 3610, with three ranges and a check that the same bytes keep their metadata. A new script is the expected failure for what is left. It edits an object's digests to look old, and stops as "could not tell" if that alone loses the metadata |
| `a_leader_that_is_quiet_for_a_moment_is_sent_few_writes_twice` | No longer expected to fail. Its body is unchanged |
| `a_write_whose_packet_is_lost_is_repeated_though_its_node_stays_crowded` | Its lower bound fell from 1 s to 200 ms, since the write is now recalled. That bound only showed that the packet was lost. A twin loses the reply, with the old bounds, so 4550's fix is still tested |
| `Files::blocks` in the simulator | It leaves out `kept/`, which only a node with `keep_erased` has. No older test sets that |
| The keys of `kv`'s property test, and the namespace's `World` | Stricter: a longer common prefix, and a follower that must reach the same state |
| All others | Constructors, new fields, visibility, and paths of documents |

## Promises that were reworded

P5a, P10, V7, W4, H3, S2, S3, O3 and O7 gained an exception for policies, and H5 one for `keep_erased`. Each holds as before unless root or an operator turns that feature on.

## The audit's own changes

Their author wrote the rest of this page, so another has read these, and run none. [The audit's page](audit-of-policies-and-backups.md) says why they were made.

| Change | Judgement |
|---|---|
| `EBUSY` from a mount's `write` counts as `EAGAIN` | The old judge was wrong: semantics.md gives that errno for an overload, and the mount has no other `EBUSY` documented for `write`. It is still a violation from any other call, and wherever `EAGAIN` is. The judge does not ask whether there was an overload, but it never did for `EAGAIN` |
| `narrow_regions` restarts a region's storage nodes before it reads there | The old test took a courier's memory for a stored copy, and J1 is about disks. A wrongly stored copy outlasts the restart, and is still caught. The check of J3 is stricter, since that memory can no longer serve for a holder |
| A `stat` with no `regions` ends its round as "maybe" | Right under faults, since `stat` waits only 3 s for them. **It is weaker with no fault**, where the old code crashed: the rounds of `placed` would be given up in silence. `narrow_regions` still demands the key. The judge should demand it of a calm call too |

## The last changes

Another reader, who ran nothing, judged these four.

| Change | Verdict |
|---|---|
| `check_as_user` demands a token only of the archives before metadata 16. It had failed on the sample of 0.3.0 | As strict. A salted id opens its file by design, and the test now demands that |
| The audit: a `stat` that names no regions, with no fault, breaks J3 | Stricter |
| The audit: a killed import may leave a whole file as `.import-*` | The old check was wrong, and **the new one is looser than it need be**: it takes any file of that directory, and not only a linked one. Not yet tightened |
| The audit: the backup drill begins anew if the run that it kills has ended | Needed, but **a little looser than it need be**: it takes the word of `backup verify`, and deletes that backup unread. Not yet tightened |
