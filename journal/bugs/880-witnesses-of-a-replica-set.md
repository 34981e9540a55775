# 880: voters that agreed with each other served without saved files, though other nodes knew better

> Suspension was deleted, and no quorum of witnesses is waited for: see [the durable mark](../durable-mark.md). The files and tests named here are in 06cc586.

This is the part of [606](606-vouch-past-a-suspension.md) that can be mended.

**Showed.** In the simulator, and the first also on real processes:

1. C is suspended and A dies. B and C are vouched for, and write. C goes, A returns, and B reboots with a disk from before the `vouch`.
2. Two voters are rolled back to a time when the third was suspended. They did not ask it even if it ran.
3. The voters of a past membership come back with their disks of that time.
4. All voters are rolled back and rebooted, while another region has the later writes.

**Cause.** A survey asked only the voters that its own disks named, and those agreed.

**Fix.** Other nodes are *witnesses* (`protocol/witness.rs`). A metadata node testifies to the last entry that it has applied of each group. The primary's storage nodes keep the same on their disks, as told whenever a group
changes its members or leaps, and every five minutes. `vouch` tells them first which suspensions it is about to override. A voter asks all of them at its start (`metadata/witnesses.rs`), and its surveys obey two rules (`consensus/replica/testimony.rs`):

- A suspended voter is left out only if half of the storage nodes have answered, none knows of an override of that suspension, and the other voters' logs reach all that was witnessed.
- Unless most voters are sure of their logs, a survey ends only after every witness has been asked once, and only if some log reaches all that was witnessed.

A leap also passes every term that was witnessed, whatever the wall clock says. That mends what was left of [504](504-reign-falls.md) and [505](505-epochs-ahead-of-the-registry.md).

**Why it is safe.** Both rules only refuse a proof or ask one more voter, and raising a term never harms Raft. So nothing that held before rests on a witness. In the first case they make the proof whole:

1. A leader that counts a suspended voter has first told most storage nodes where its log ends. It won an election, so that log has every committed suspension.
2. That was before it confirmed a write, and so before the start of any process whose disk lacks the write. That process hears half of the storage nodes after its start, and one of them was told.
3. So its survey asks every voter, which is the proof that there was before suspensions.

A later suspension is a later entry, and can be relied on again. In the other three cases a majority has lost data, which is beyond P1, so there the witnesses that answer are believed and the others are not waited for.

**Why it does not stop a sound set.** What a witness names was committed, so by the survey's own argument the best log has it. After a `vouch` that gave entries up, the new entries have later terms than those.

In the first case, if C went within a moment of the override, it has the best log and does not know of its reinstatement. When it returns, it needs `vouch` once more before it stands for election. Nothing is lost meanwhile.

**Holes that were found later.** A node asked the witnesses of the map that it had been given at first, so a set that could not reach the registry never asked those that were added since. It now goes by the newest map that it has stored.
The primary also believed the storage nodes of other regions, which are told nothing and could only lie. And `status` did not say that a set waits for witnesses, or which of them know of later writes.

**A storage node that lies** can make its region's rebooted metadata nodes wait for `vouch`. That breaks no promise: it reads and changes nothing of the tree or the map, and no answer is wrong. One voice must be believed, since of the half that are heard
only one may have been told. The remedy is that of any rogue node: stop it, and vouch.

**Test.** `old-disk-after-a-vouch-past-a-suspension.py`, and `simulated/witnesses.rs` with each kind of witness alone.

**Cost.** Two calls, two small files on each storage disk, and a term in each stored membership. After a reboot, a set with a suspended voter also waits until half of the primary's storage nodes are up, or for `vouch` ([885](885-a-reboot-waits-for-storage-nodes.md)). After a reboot of most voters it
waits up to half a second for witnesses that are silent. If a set has run on old disks and then gets the right ones back, the groups that had lost nothing have gone on meanwhile, and need `vouch`.
