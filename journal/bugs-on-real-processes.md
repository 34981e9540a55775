# Bugs that real processes showed

## A reader waited 13.6 s for one paused node in another region

**Seen** in the fault runner, seed 3. No promise was broken: it stood out among the waits. A mount in west read a
file that north had saved a second before. One storage node of north was paused for 14.6 s, and the read ended when
the pause did, although the other five blocks were there to be had, and east had the whole file.

**Cause.** All who want a span join one trip. This trip had begun for the backlog, whose connections bear 15 s of
silence because a node abroad may only be crowded out. The reader inherited that patience. The simulator's scenarios
had stopped nodes before a copy or after it, and none had a reader join a copy that was already stuck.

**Fix.** Once a reader has joined and one more holder of the span has fallen silent, the courier reads the span again
on the readers' connections, which pass over silent nodes. Starting a second read after any fixed time would have
been simpler, but on a thin link it would send every large span that someone is waiting for across twice.

**Test.** `a_reader_does_not_wait_for_a_node_abroad_that_paused_during_the_copy` waited 14.2 s before the fix, and
allows 6 s. It failed again soon afterwards, after unrelated changes had shifted its timing: the fix counted the silent
holders, and one was heard again just as the next fell silent. It now compares which they are.

## Calls waited for as long as two metadata nodes could not reach each other

**Seen** in the same run. For 4 s one metadata node of the primary was severed from one other, while both still
reached the third. Moves, mkdirs and listings in every region waited until that ended, for up to 4.7 s. Every answer
was right.

**Cause.** Each of the two still has a majority, so neither stops leading, and the coordinator's leader cannot reach the
leaders of a third of the shards. The simulator shows the same when that one link is cut.

**Fix.** When its steps do not get through, the coordinator's leader asks another voter of that shard to pass them on.
Handing leadership to a node that reaches all would do too, but there may be no such node.

## Another process could read half of a file

**Seen** by the audit: a read on a mount returned no bytes of a file that was being written on that same mount, and others
returned the error of its close. We had allowed that on purpose, as on a local disk. But the promise is "exact bytes or a
retryable error, through every client", so now only a process that writes a draft can open it, and others get `EAGAIN`.

## A close that saved nothing

An audit found it on `11dd339`, with no faults. One process held a new name open with `O_EXCL` or `O_APPEND`, and another on the same mount opened it with `O_TRUNC`.
That joined the first draft, so its close was not the last and returned 0 with nothing saved, and their bytes were mixed. It now gets a draft of its own.

Our first fix gave one to every other process, and the next audit broke it within minutes: a program that makes a temporary file, has a child write it by name, and
renames it into place, published its own empty draft. Descendants of the holder now join its draft as before. Only strangers get their own, and the holder's close may then give `EEXIST`.
