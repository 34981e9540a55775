# 520: a suspended voter cannot stand in for a second one that fails (open)

**Showed.** `suspended-voter-cannot-stand-in.py`: C is suspended, A dies and C returns. B and C take no write until A is back or an operator vouches.

**Why no witness can do here.** The script's cluster is three voters and nothing else. If B and C went on, then A and B, with an old disk of B's, could not tell that from a reboot ([606](606-vouch-past-a-suspension.md)), and one old disk would lose writes.

**Why we did not do it where there are storage nodes.** They [do witness](880-witnesses-of-a-replica-set.md) an operator's override, and B could tell them of its own. But now their word only adds to the proof. Then P6 would rest on it, with no operator involved:
of three storage nodes two are told, one of those gets a new disk, and an old disk of B's loses writes. Their number also changes with no regard for quorums. That would weaken the proof to shorten a wait.

**Test.** The script, which is expected to fail.
