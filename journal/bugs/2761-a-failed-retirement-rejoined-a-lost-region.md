# 2761: a failed retirement rejoined a lost region

**Found by** a tester of the operator's tools.

**Showed.** `retire-region north` was waiting when a promotion gave north up. It failed, and its undoing made north active, which erased a write that only north had.

**Cause.** The command worked out at its start which states to write, and wrote them over whatever the newest map had. The registry takes any step out of `Lost` for a rejoin.

**Fix.** Each step is decided from the very map that it replaces, and the registry takes only the successor of its own map. A step forward, of `retire-region` or `rejoin`, needs the epoch and the state that the command began with. So a check that relied on a region which has been lost since retires nothing, and the export of one loss does not rejoin a second. Undoing leaves a lost region lost.

**Elsewhere.** 2762, 2767, 2870, 2871 and 2872. By reading, `add`, `set` and `finalize` change the map that they read, so the registry refuses them after a promotion and they start over.

**Options that lost.** Starting over after a promotion: that would retire a region which now has unexported writes. A separate call for a rejoin, so that the registry tells the two apart: it would wait for `finalize`.

**Cost.** A `move-primary` during either command also makes it fail, and it must be run again.

**Tests.** `2761-failed-retirement-rejoins-a-lost-region-unseen.py`.
