# 317: a refused exclusive create left an empty file

**Showed.** A close was refused in a cut. The program's retry got `EEXIST`, and the name held an empty file for good.

**Cause.** The release of the claim was refused too, and not repeated. Whoever met a claim older than a second had it listed, whether or not its holder still
wanted it.

**Fix.** A release is repeated through an outage. A claim is renewed each second, and is listed only after a renewal that came while the rival waited.

**Test.** `317-refused-exclusive-create-leaves-an-empty-file.py`, and `the_claim_of_a_silent_holder_is_never_listed` in the simulator. The mount's model no longer
lets a dropped claim be listed.

**Cost.** `ListClaim` carries a time. A claim that lasts costs a write each second, where it was each five. A rival waits up to a second for a living holder,
and up to the term of 30 s for a dead one.
