# Keeping a file in only some regions

Reasoning and simulation. Only the last section is measured.

## The problem

Every byte was in every region. At 1.4 bytes on disk for a byte, the user's 300 PB then need 1,272 PB, and their 60,000 disks hold 1,200.

To skip a copy is one line. The trap is that "no copy is queued" was the only note that a region has a file. With that line alone, `sync --contents` confirms copies that do not exist,
a replaced version is released for one copy, and `retire-region` lets the last holder go. The planted bug `TakeNoChoreForACopy` is that design.

## Where the regions are stored

| Option | Verdict |
|---|---|
| A class on each volume | A widened file would need other volumes, but its layout never changes. It also multiplies the volumes by the sets of regions |
| In the record alone | The home must have it. But then every move of any file would have to tell the home, in case the file is narrow: 5,000 more log entries a second in a cluster with no policy |
| In the record, and a flag in the entry | A rewrite makes a record at another home, which must learn the old one's regions by a queue. Two rewrites on either side of a move can overtake each other there, and the file narrows |
| **In the record and in the entry** | Chosen. The rules work a file's regions out from its entry and the directory's label alone. An entry with none is everywhere, and nothing more is read or written for it |

The price is that a sweep changes entries in place. The other way, an ordinary amendment, would give every file of a tree a new version, ctime and event for its watchers.

## How a home hears of more regions

A move could take the home into its transaction. But the entry is the first to tell that the file is narrow, so the transaction would begin again, and a log of a million appends cannot be widened in one step.
The first study had such a move give `EXDEV`, which breaks "write in scratch, publish by a rename".

So the entry's shard stores a widening with the entry, and its leader relays it, as it does purges. Links, copies, appends, restores and sweeps all use that one queue.
The home first waits for its safe time to pass the entry. Otherwise a record whose transaction has not settled there passes for purged, and the widening is lost in silence.

Each widening gets a new chore number. To reuse the record's would put it behind the workers' cursors, and behind the goal of a `sync --contents` that has already passed it.

## Labels

The study hung the policy on a quota. But every write under a quota asks the ledger, and a quota that is only a label would make scratch pay that. Policies have labels of their own, spread by the same protocol.
The two copies of that protocol, about 80 lines each, should become one.

Without labels, each write would climb to the root through the cache of ancestors. That is exact, but a moved directory still needs a durable walk, so it would be a second mechanism and not a smaller one.

A late label errs both ways. If it is too wide, a new file gets a spare copy. If it is too narrow, the sweep that comes with the right label widens the file. `sync --contents PATH` goes by no label.

## What else assumed that every region has everything

- **A courier stored what it fetched.** It now asks the home, after the reader has been answered, and only if no disk has a block. With no answer it stores the span.
- **The scrub and repair compare a disk with those abroad,** and would have copied all of scratch within one scrub period.
- **A purged replacement that lives on in a copy** was looked for only while some region had a backlog. A file in one region has none.
- **`quota purge`** lost track of a replacement once its move was pruned: [bug 4580](bugs/4580-a-purge-forgot-a-replacement-that-had-moved.md).
- **The S3 gateway removes empty directories** unless they have a quota. It would have taken a policy with them.

## The release of a replaced version

Whether one region is enough is decided at the replacement, and stored with the old version. To ask the directory at the release fails once that has been removed.

A file that is renamed over a wider one could take over its regions, and the old version would then go in time. But a job that rewrites its outputs by renames would never get narrower. So the old version is held, for good if need be.

## What stands in the way

- A reader outside the holders crosses the link for each read, beyond the courier's 5 s. There is no cache on flash.
- Nothing narrows, which is where the disks are: a policy frees nothing that is stored already.
- A copy widens the records that it shares, but not the entry that it came from. A later append to that file wants only the entry's regions.
- A home that has lost a record with a restore writes it again for all regions.

## The model test

`random_policies.rs` passed its first four seeds at once. Seed 22 failed, and the model was wrong: it gave a hard link of a short file the regions of its directory alone, though a link is the same file.
The one bug that the tests found, 4580, came from a scenario that was written for the rule of release.

## What a cluster with no policy pays

Its entries and records have the bytes that they had, and it reads no new row: each shard keeps in memory whether a policy has ever reached it.
A courier makes one more call in its region for each span that a reader is first to ask for, and `sync --contents PATH` one for each directory.

The example `applying` replays the main job's writes on the real machines and store. Built without LTO and run in turn on eight cores of a busy machine, it took these µs to apply a write:

| d26012e1, before | 1142454d, with policies |
|---|---|
| 21.1, 18.0, 18.2, 21.7 | 20.6, 17.9, 19.1, 17.3 |

The difference is within the noise, and the digest of the whole store is the same. The main job was not run end to end for this change alone.
