# Two strangers on one mount mapped a file in a cut

**Found by** the audit, with seeds 630001 and 630002.

**Cause.** A claim was put in the mount's table of locks only once the primary had granted its lease. In an outage the mapping went on with neither.

**Fix.** The claim is put in the table without a lease, where it keeps out this mount's strangers as any other does. No other design was tried.

**Cost.** In an outage the second stranger gets `EBUSY` or `SIGBUS`, as it does at any other time. Strangers on two mounts still meet only at their saves.

**Test.** `2593-two-strangers-on-one-mount-map-a-file-in-a-cut.py`.
