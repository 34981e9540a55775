# 1301: an empty disk after a `vouch` lost a saved file

**Showed.** This is [606](606-vouch-past-a-suspension.md) with an empty disk in place of an old one. The set denied a saved file, also once all three voters ran, and `status` called the one node that had it diverged.

**Cause.** A survey left out the suspended voter even if another voter *knew* that it had lost writes. The proof that 606 had no fix needs that voter not to know.

**Fix.** [Suspension is gone](../durable-mark.md). We did not try the narrower fix, of leaving nobody out while any voter knows of a loss, since it leaves 606.

**Test.** Those of 606, each of which tries an empty disk too.
