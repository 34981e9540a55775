# Time is counted, and dates are kept apart

Log time orders events, measures ages (retention, open files, stored replies) and used to give files their dates as well. It
followed the wall clocks of most voters forward, and could never come back.

## The problem

We were told that ten seconds of a wrong date on most voters ended retention, abandoned open files, dated new files a year ahead for
good, and stopped space coming back. We then measured it on real processes: two regions, ten loops of `mkdir`, and six times a
metadata node paused for 3 s while every wall clock jumped a year.

| | `62114e1` | `8616963` |
|---|---|---|
| writes that succeeded | 2,302 | 2,042 |
| unknown, with "the request's date is too far from the cluster's time" | 12 | 0 |
| refused by a node that had just woken | 4 | 0 |
| `restore` of a file removed before the first jump | no such file | works |
| error in a new file's mtime on a mount, 2 s after the clocks were put right | six years | under 0.01 s |

The unknown writes had been an open finding, and have the same cause. One attempt is lost in the paused node. Time then leaps past the
ten minutes for which a reply is stored, so the retry cannot be run, and the client cannot tell whether the first attempt was.
The refusals have [another](#a-pause-is-not-silence).

## The options

We reasoned about these, and built only the last.

- **A second, counted clock beside log time.** Every row that expires would store both times, and dates would still be stuck a year ahead.
- **Limit how fast log time follows.** That slows the damage, and makes dates wrong after every real outage.
- **Make log time itself the counted clock.** Every comparison of two times is then an age, including those that nobody has written yet.
  The price is that dates need a mechanism of their own.

## The clock

It is still a hybrid logical clock, but its physical part is monotonic time, from zero at bootstrap. Seals and intents never relied on
wall clocks, so their arguments are unchanged. Starting from zero also makes a time that is mistaken for a date show as 1970.

Our first plan let each node's clock always run. That is wrong. A learner that stays up through a two-day outage of the primary is two
days ahead, and if it is heard an hour after the voters return, time leaps and that hour's removals are purged at once. So **a
clock runs only while its node hears most voters of some group that has had a leader within 10 s**, and for a second more. That also keeps a pause, or a leap of one
machine's monotonic clock, from adding more than a second.

A node that has stopped cannot tell an outage from a cut. It gives clients both its time and how long it has stood still. They date
requests and file ids by the sum, which errs late. Nothing expires by that sum: a keeper asks a node for the counted time.

An honest writer's file id can thus be dated in the future, and a hostile writer's always could. Such blocks were never reaped. They now count as born when a keeper first finds them.

## Dates

A date is a time plus an offset, and each command is logged with the offset that dates it. An entry stores its ctime, which costs 8 bytes.

| Where the offset comes from | Why not |
|---|---|
| each leader's own view of the wall clocks | It jitters, so dates would be out of order across shards, and `--at` a file's own date could miss the file. |
| a mapping that clients apply to stored times | It would have to be kept for as long as the oldest file, and a ctime would change as news of it arrived. |
| **a calendar in the registry** | Chosen. It changes only when it is 100 ms off the median of the voters' wall clocks. |

A node that finds the calendar half a second off, as after an outage, goes by the wall clocks until it is corrected. `--at` looks its date
up in the calendar. A date that came twice is taken from the longer era. That is a guess at which clock was right, and it picks the
wrong one only if the clocks were wrong for longer than they had been right.

We first ended each era where the next began. A test then read the wrong version by its own date: the file had been saved between the last
look at the clocks and their jump. Eras now overlap by that interval.

That test later failed once more. After a restart of the whole cluster that took under half a second, files were still dated by the old era, and the
correction then claimed those dates for earlier times. A node's first writes now wait for the calendar, for half a second at most.

A mount dates a file before it is saved, so it asks for the date when it creates one, at most once a second.

## A pause is not silence

A node outside the primary refuses writes once it has heard of no leader for 1.5 s. It measured that on a clock that runs through its own
pause. It now counts only the time for which it was running. After a pause it is as after a start: it holds a write until it has news, so
that a node that wakes in a cut still refuses the write and does not leave it unknown.

## History ages by its shard's uptime

With several replica sets, time goes on while one set is down. So its outage counted toward the retention of its files, which nobody could restore meanwhile.
And if it returns cut off from the others and takes writes, its time leaps when it hears them. In the simulator a file that it had removed 20 s before was
then purged, with a retention of 300 s.

| Option | Why not |
|---|---|
| Stop time while any set is down. | No lock or claim would run out. |
| Each node discounts the leaps that it has seen. Built first. | A leader that started after the leap pruned early, and the outage itself still counted. |
| Log each leap. | The leader can die between the leap and that entry, and a gap in a log looks just like an idle shard. |
| **Log the time that was served.** | Chosen. Whatever is not logged does not count, so a crash can only keep history for longer. |

A leader adds up steps of half a second, and leaves out any that took over 1.5 s, or in which another set was down. While its shard has history, it logs the sum once a minute, or 64 times in a shorter retention.
The shard keeps 128 readings. Between two it takes any outage to have come last. In a unit test of ten days with outages, a day's retention ends less than an hour late. Each change of leader adds up to a minute.
A reading also has the lowest tide mark, so retention is counted from when every region showed a removal.

## Left open

- Only history ages by a shard's uptime. Locks, claims, stored replies and open files age by cluster time, so the outage of one of several sets counts for them.
- If all of the primary is put back from a backup and no other region is up, its time goes back too. A client that has seen a later time
  [follows it back](bugs/613-client-ahead-of-a-restored-primary.md).
- Certificates expire by wall clocks, if they were issued to expire.
