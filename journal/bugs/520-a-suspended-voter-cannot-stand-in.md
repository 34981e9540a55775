# 520: a suspended voter could not stand in for a second one that failed

**Fix.** [Suspension is gone](../durable-mark.md). Of the three promises below, we gave up the second by default.

**Test.** The script, `a_voter_that_was_away_for_long_stands_in_for_another` in `consensus`, and in the simulator `what_a_returning_voter_helps_to_confirm_outlasts_an_old_disk_and_two_storage_failures`.

## What we thought while it was open

**Showed.** `520-suspended-voter-cannot-stand-in.py`: C is suspended, A dies and C returns. B and C take no write until A is back or an operator vouches.

**Why no fix is possible for the script.** Its cluster is three voters and nothing else. Suppose that B and C went on, and compare two runs from the moment *t* at which A dies, when C has been dead for a minute.

1. C returns, and B and C confirm a write. C goes, A returns, and B reboots with its disk of *t*.
2. B loses power at *t* too. A and B return with their own disks.

A and B have the same disks in both runs and hear only each other, so they act alike. They must serve in the second, since after a minute with one voter dead the others may reboot. So in the first, one old disk loses a confirmed write.
This rests on nothing about suspension, and holds for any protocol and any timeouts. Of the three promises, that no write is lost, that a reboot is got over, and this one, any two can be had.

**A failed attempt, for clusters with storage nodes.** They [do witness](880-witnesses-of-a-replica-set.md) an operator's override, so we had B override the suspension by itself once *all* of them had stored that. B and C then wrote.
But with B's disk and those of two storage nodes rolled back, and the third down, A and B served without the write. That is within P1, and with no operator's word today it loses nothing. With one or two storage nodes, a single one is enough,
as when a machine that runs both kinds of node is restored.

The flaw cannot be mended. A storage node can no more prove its disk after a reboot than a voter can, and the second run may reboot them all. So their word must be taken unproven, which is sound only while it adds to a proof and does not make one.
