# 1404: a truncation from another region keeps a line that its region has not seen

**Shows.** The primary runs `echo old >> f`, which creates `f`. Within the region's lag another region runs `job > f 2>&1`. The file then has `old` and the job's output.
Without `2>&1` the close gives `ESTALE`, which a shell ignores, and the output becomes an unfinished version.

**Cause.** It came with [the create that returns before the primary answers](../one-trip-from-afar.md), and the code before that passes the script. The primary cannot tell whether the append came before the open returned, and must go, or after, and must stay.

**The choices.**

| | Why not |
|---|---|
| Drop the line | It can lose a confirmed append, above all if the check is delayed by a cut |
| Wait in every open with `O_TRUNC` | `open("w")` takes two trips again, with the directory locked for one: 6 files a second, not 131 |
| Date the open by half the round trip | It is wrong by a few milliseconds on a busy machine, and a wrong guess loses a line |
| Hold the primary's answer to an append that creates, until all regions show it | A region that is cut off would stop every new log |

**Fix.** Only a shell fails to hear of the conflict, and a shell makes one more call before its command starts: it closes the spare descriptor after `dup2`. That flush waits for the answer, and holds no directory's lock.
All that the primary then has was saved before the command began, and goes. `echo a > f` and `echo a >> f` take two trips for it, and the table in `each_call_takes_its_number_of_round_trips` says so.
In return `echo a > d/f` now fails when `d` has gone, where it exited with 0.

**Its kin.** An audit then ran 17 changes in the primary against 16 commands from afar, and compared each with both in the primary. Where the name had just been taken, `echo new > f` onto another's writable file left it as it was,
`>>` wrote to a file of mode 444, `fchmod` and `unlink` succeeded and did nothing, and `open("a").tell()` said 0, which put a second header into a CSV file. I had listed the calls that must wait; the rule is now the other way round,
and lists those that may go ahead. A draft that finds a file becomes a draft of that file.

**The first fix was incomplete.** It gave up its wait in an outage or after 10 s, and went on under the old rule. The audit met that three times in two seeds. It also did nothing if the answer came before a slow shell's close.
The draft now remembers the file that its open has met, and a truncating redirection that gets no answer is refused.

**What is left.** A program that is told of its open's error only at the close has gone on until then, and may have removed the name that it could not open. An opener that closes no copy, as `exec 3> f` and `Popen(stdout=open(f, "w"))`, still meets the conflict. No confirmed byte is lost by it.

**Test.** `1404-truncation-from-afar-keeps-a-line-that-it-has-not-seen.py`.
