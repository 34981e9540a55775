# A worker's first touch and another's unlock waited for each other

**Found by** a tester of the mount's fixes. Workers that each mapped their parent's file and took turns by `flock` stood still for the mount's timeout.

**Cause.** One mutex covered a file's leases and the whole of each lock and unlock. Those drop the draft's pages, and so wait for a page that a fault has locked. The fault waited for the mutex, to take its claim.

**Fix.** There are two. `handover` orders locks and unlocks, and no fault takes it. `turn` covers only the table and the leases, and nobody drops pages under it.
While a grant is prepared the table holds it as `granting`, so a claim neither conflicts with it unnoticed nor gives its bytes back.

**The option that lost.** A fault could join its draft's claim without the mutex. A grant also drops pages when there is no claim yet, so the deadlock would stay.

**Cost.** None that I know of.

**Test.** `2609-flock-beside-a-workers-first-touch-stalls-for-the-timeout.py`.
