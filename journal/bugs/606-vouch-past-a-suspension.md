# 606: `vouch` past a suspension could lose writes

**Cause.** A survey left out a suspended voter. After a `vouch` had counted that voter, a node with an older disk still believed in the suspension.

**Fix.** [Suspension is gone](../durable-mark.md), so a survey asks every voter. The proof below is sound, but its premise was a promise of our own: that after a minute with one node dead the others
may reboot. We gave that up by default, and keep it with five voters or `--trust-marks`.

**Test.** `606-old-or-empty-disk-after-a-vouch.py`, `what_vouched_voters_have_confirmed_outlasts_any_disk_of_one` in `consensus`, and `an_old_or_empty_disk_after_a_vouch_loses_nothing` in the simulator.

## What we thought while it was open

**Showed.** C is suspended and A dies. B and C are vouched for, and write. Then C is away, A returns, and B reboots. If B's disk is whole, nothing is lost. If it is from before the `vouch`, A and B served without those writes.
The same held for two voters that are both rolled back to a suspension, and for all voters of a past membership.

**Fix.** All three are mended [by witnesses](880-witnesses-of-a-replica-set.md): the primary's storage nodes, and the metadata nodes of other regions.

**What is left.**

- A primary with no storage nodes, or with most of them down at the `vouch` and until B and C have both gone. `vouch` does not refuse then, since it is the last resort. Other regions still help, if they are in reach and have had the writes.
- Storage nodes that have lost or been replaced with their disks, so many that all which answer have forgotten. While B or C runs, a node that is new to the map or has missed the news is told within a second or two of its start, and one with new disks within five minutes.
- In the second and third case, which are beyond P1, a cut between those voters and every witness.

**Why no fix is possible without one.** Take a second run, in which A and B lose power at the moment when A died in the first, and later return with their own disks. B's backup in the first run is its disk of that moment. So both have the same disks in both runs, and
hear the same from everyone in reach. They must serve in the second run, since after a minute with one node dead the others may reboot. So they serve in the first. Nothing that the vouched node writes can help, since it is what was rolled back.
If there are storage nodes that missed the `vouch`, let them lose power with A and B in the second run, and the same follows. `vouch` could refuse while they are down, but a set that has lost them for good could then never serve again: they cannot be taken out of the map without it.
Such a restart [leaps](111-lost-terms-used-again.md), so by reading a node that returns with the lost writes is diverged and keeps them.
