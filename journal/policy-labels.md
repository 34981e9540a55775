# What a lazy label may decide

Reasoning and simulation, not measurement.

## The problem

The design said that a label "only ever causes work". A review of 0.3.0 found ten bugs where it decided more: `sync --contents` waited on the causes of labels, a release went by two entries that labels had made,
and J2 promises the regions of every place that a file has had, which a label that skips states cannot give. The model test had missed them, since on the seeds where labels lag it expected nothing of a file's place.

## What has left before the label arrives

| Option | Verdict |
|---|---|
| Promise only the regions of a file's present place | The least code, and the review's choice. But it weakens J2: a snapshot of a published tree could depend on one region for good |
| Have a move wait until its labels have spread | A move of a million directories would take minutes |
| Have a move of a subdirectory read the true policy of the place that it leaves | Every move would climb to the root. It misses a place that the whole tree has left again, and a file that is removed |
| **Send the gain through the directory's history too** | Chosen. The history already lists, by time, what has left each directory. The work keeps the time of its cause, which is what `sync --contents` waits by |

A gain has no end time, so it also reaches what came after the place had gone narrow again. That costs spare copies for as long as the spreading takes, and saves a history of policies.

As first planned, it would not have ended: if A was in B and then B in A, each passes the gain to the other. A child now gets it from the time at which it came, so that time only rises.

A file that has left gets its records widened, but not its entry, which is elsewhere. So its next version may be narrow again. The old version then waits for two copies, since a release asks the record.
If the spreading stops for longer than the retention period, what had left is no longer in the history, and is missed.

## `sync --contents` with no label

With a path, the client knows which directories have narrow files, and asks for a sweep of each. The node reads the policies itself, or a reader could have any file copied anywhere.

The first idea was to have that call set the directory's label. But a policy can go from A to B and back before the parent's label has seen B. Nothing would then spread, and the child would keep B for good.

Without a path it still waits for the spreading, and says "retry" if that has stopped. To do without, it would have to walk trees that its user may not read.

## A chain of replacements

A version that was in two regions waits for a scratch file, which is then rewritten many times.

| Option | Verdict |
|---|---|
| The replacement takes the regions of the file that it replaces | The least code, and the review's choice. But it breaks J1: a job that rewrites its outputs by renames would never get narrower |
| Each later version waits for two copies too | A file that is rewritten every minute would keep every version for good |
| The waiting version registers at the replacement's home | The replacement's own release can come first, on another shard |
| **The replacement's entry names the version, which is pointed at each next file** | Chosen. It is one point read in the same log entry. After a move the version is on another shard, so the moved file becomes the one that waits |

A version that is pointed at a later file must also remember when. The home takes a record that it does not have for purged, and would not have waited for the later save.

## The model test

Its lower bound is now the regions of every place that a file has had, on all seeds. A second run stops the spreading while it works under faults. `sync --contents PATH` must be exact and must end, and nothing may expire early.
When the spreading goes on, every file must get all those regions. Releases are not in the model, and have scenarios of their own with the spreading stopped.
