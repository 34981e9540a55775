# 4420: a killed writer's half was saved when the mount lacked descriptors

**Found by** a full run of the tests at 70ec503f.

**Showed.** The script of 303 lowers a mount's limit to 512 descriptors, has another process hold hundreds of files, and then kills a writer. Once, the name no longer had the old version a second later.
It did not show again in 219 runs: 150 of that build, and 69 of older ones. So we read the code instead.

**Cause.** There were two.

1. A flush whose caller could not be looked at was rightly refused, but left its open file noted as "changed since its last flush". The release takes that for an asynchronous write which has overtaken the close, and saved it.
   So **every** such flush ended in a save, since the fix of 303. The table of rules had the case, but went from the flush to the draft's end with no release between.
2. The script seldom brought such a flush about. Spools leave a quarter of the descriptors free, and the mount held 385 of 512. But every two seconds each private draft makes a temporary file, to see whether descriptors are plentiful, and all did so at once.
   Polling the mount's table showed it go from under 390 to 512 within 20 ms. The kill had to land in that moment.

The run that failed left no trace of what the name held, so that it went this way is inferred. With the limit lowered to 3 just before the kill, the old build saves the half every time.

## Every look that can fail

| The look | What the mount concluded from `EMFILE`, `ENFILE` or `ENOMEM` | Now, if it still fails |
|---|---|---|
| The closer's `status`, or its `stat` if it is exiting | Refused, and then **saved at the release** | The open file is in doubt, and its release saves nothing |
| The opener's `status`, as it gets its handle | Its own writes were another's, so the file was **a stream**, and saved at a kill | It is never a stream |
| The descriptors of an opener that has not written | That close was its last, so **the emptied file was saved** | The close gets `ESRCH` |
| Whether the mount may trace an exiting thread | It may, so a hidden status of 0 was **a normal exit** | It may not, so the task's flags decide |
| A mapper's `status` and `stat` at the release | **Not killed** | In doubt |
| A pidfd of a mapper | None was asked for again, so a reaped mapper was **not killed** | Each write-back asks again. Without one, any end counts as a kill |
| The search of `/proc` for a dying heir, which could also stop partway | **There is none** | In doubt |
| The holder at an unlock | Not killed, and with no other files: **the unlock returned 0** with those unsaved | `ESRCH`. Nothing is saved for a holder that is not seen |
| The ancestors of a caller of `fsync` through another descriptor | No draft is theirs, so **it returned 0** | `ESRCH` |
| The ancestors of a writer, for the locks that guard its writes | **It holds none** | It holds all |
| Whether a caller is an `io_uring`'s worker, and one ring's `fdinfo` among several | It is not, or that ring is closed | Refused |
| A thread to look from (`EAGAIN`) | As for the look that it was to make | The same |

The other looks fail towards waiting or refusing, or fall back on what a mount does for a caller that it may not trace. One remains: a process whose ancestors cannot be read is a stranger to their drafts, and sees the saved version.

We found no other way for the script to see another content. A private file has no periodic save, an unfinished version leaves the name alone, and the kernel waits for a flush even under `SIGKILL`.

## Fix

| Option | Outcome |
|---|---|
| Only mend the release | Safe, but any user could then make everybody's exits leave unfinished versions |
| Keep spare descriptors, and close one for a look | Any other thread can take it first |
| Wait and look again | It rides out a burst, but not a table that stays full |
| Read from a thread with a descriptor table of its own | **Chosen.** `close_range` with `CLOSE_RANGE_UNSHARE` gives it an empty one, which no user can fill. It costs a thread for each look, and only after an `EMFILE` |
| Give every answer of `Processes` a third value | Some forty callers, most of which are safe already |
| Count the failures, and let a decision ask whether any came meanwhile | **Chosen** for what is left: `ENFILE`, `ENOMEM`, no thread, a pidfd, or Linux before 5.9. It may refuse for another request's failure, but only in a shortage |

The drafts also make their temporary files in turn now, and the table stays under 390.

**Tests.** `4420-a-failed-look-at-a-writer-saves-its-half.py` has seven writers, each with a limit of 3 and of 0. The old build replaced the file of each of the four that are killed.
`close/tests.rs` has the rules, and the old script now prints what it finds. The rows for tracing, pidfds, heirs, `fsync`, guards and rings were mended by reading, and have no test of their own.
