# 4141: a host can have any file purged early, through a quota that an admin has set

**Found by.** Going through a host's calls for [4006](4006-a-host-erased-history.md).

**Showed.** A host moves another user's file below a quota, takes it over, removes it, and fills the quota. The removed version gives way, and cannot be restored.

**Fix.** From format level 3 no write purges anything, and history counts only while a region is short of room: see [sparing history](../sparing-history.md), which has the costs. Of the three things below it gives up the bound on the disk, and not the versions.
The rest of this page is why 0.3.0 left the bug open.

**Why it was open.** A mount sends those very calls when a user moves a file in, removes it and writes another, and W4 promises that user the room. The server sees one credential and one uid in both cases, so it must treat both alike.
With this credential, then, no design has all three of these: a job rewrites a file for ever; its quota bounds the disk that it takes; every version lasts for the retention period.
The first makes versions without limit, and the second has room for only some. A design can only choose which are erased.

That leaves one choice for a write that needs such room: purge, or refuse. Take any file below a limit on bytes. Its owner's mount may remove it and write until the quota is full, and a host can send the same calls at the same times.
So a rule that saves this file from the host refuses its owner's mount too, and that holds of each file there. **The narrowest refusal that ends the bug is the whole of W4, for every mount and gateway.** No rule by owner, age or place is narrower and still ends it.

**Decision.** We keep W4, and the bug stays a known issue. Refusing is our rule where a silent outcome would lose what was confirmed as saved. Here a holder of the owner's rights has removed the file, and a quota's documented price is that removed files give way.
The refusal would stop every job that rewrites a checkpoint, for up to the retention period and with no way out from its machine. An admin who wants that safety can limit files alone.

Files outside every quota are another matter, since nobody has accepted that price for them. The last two rows would save those, and no others.

| Option | Against |
|---|---|
| Refuse a host's write the room of history | A job on a mount that rewrites a checkpoint stops until the retention has passed |
| History that gives way to a host only stops counting | A mount's loop of rewrites fills the cluster, which [quotas](../quotas.md) are there to prevent |
| The same, until storage is short | One job keeps the cluster at that mark, and a host that fills the disks erases everything again |
| The same, only for what was saved outside any quota | It needs a mark on every file, and leaves every team's own directory exposed |
| The same, only for what had lived for the retention period | Built, and taken out: see below |
| A proof of each user's identity that a host cannot forge, as Kerberos gives NFS | It alone would end the bug, for users who have no job on that host. It needs a credential for each user on each mount |
| What came in from outside within the retention period does not give way to a write | The history leads only forwards, so a moved file needs a mark, as does a directory that is moved or counted there. Whoever stages files elsewhere and moves them in gets `EDQUOT`. Not built |
| A host's move into a quota gives `EXDEV`, as with XFS's project quotas | `mv` would copy, and the original keep its history. But such a move is then no longer atomic, which the brief demands. Not built |

## Sparing old versions

Commit 29944cb4 has it, and the next takes it out. A version whose contents were older than the retention period when it ended is *spared*: it stops counting, and stays restorable. Its restore needs room in the quota, and `quota purge` still erases it.
The age is that of the contents' id, which no move, `chown` or append changes. The rule does not ask who writes, since a host could hand a file to an honest user whose next write would purge it.

Every version that is spared now existed at one instant, a retention period ago. So by reasoning, not measurement, a quota's files take at most twice its limit on the disks. With a 24th of the retention as the age, that would be 25 times.

**Why it was taken out.**

- Files younger than the retention period can still be erased, so the bug would stay open.
- An honest user's old file leaves the disks when its retention ends, and not seconds after it gives way, as documented.
- A file is as old as its first bytes. A user who keeps many empty files for that long can grow and remove each, and all are spared, beyond twice the limit.
- It adds a log step, a fact and a field of a row, and came too late for a full test.

**How far it was tested.** Its three simulator tests pass. In one, a host moves a file of 60 kB into a quota of 100 kB, takes it over, appends, removes it and writes 300 kB, and the file is restored whole.
Of 56 other keeper tests near quotas, 54 passed. The other two failed while setting a quota, which their planted-bug runs did with a `host` credential.
The new tests were not run without the change, no script was run, and the formats were not pinned.

**Wrong guess.** We meant to store "spared" as a version that shares all its bytes with the next, which needs no new field. But a restore in place hands that discount to the version that it replaces,
so a loop of rewrites and restores would have kept any number of young versions uncounted.

## A second look at the narrower rules

This was by reading, and nothing was built. None of them ends the bug, by the proof above, so the question was whether one is cheap enough to save the files outside quotas.

The best is to **spare what was saved outside any quota**: such a version stops counting when it gives way, and is not erased. Nobody is refused, and no move changes. It lets no job fill the disks that could not do so already, outside the quota.
It needs no mark on directories either, if the mark is on the files that are saved *inside* a quota. A host can then move a file or count its directory, but cannot mark it. What it costs:

- A field in every entry below a quota. An added field takes a second pass of each encoding, so it would slow those files' saves and lookups.
- The log step, the fact and the field of 29944cb4.
- A change of W4 and H5. A file from before `quota set`, or from before the upgrade, would stay on the disks for the retention period after it gave way. An admin who sets a quota to stop a team from filling the cluster would get no room from its removals.

A mark on what is moved *in* avoids the last, but must follow directories too, whose labels spread in the background. One mark for a whole quota does not do: a job would move an empty file in after each rewrite, and all of its history would be spared.
Either rule leaves each team's own directory exposed, which is where a cluster with quotas keeps its files.

**Test.** `tests/regressions/quota/4141-*.py`, and `testing/simulator/tests/maintenance/spared_history.rs`.
