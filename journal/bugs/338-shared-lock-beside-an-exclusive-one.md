# 338: a shared lock was granted beside another mount's exclusive one

**Showed.** In both orders, with no cut.

**Cause.** Shared locks asked nobody.

**Fix.** A mount holds a second lease for the bytes of its shared locks. [locks-and-claims.md](../locks-and-claims.md) has the design. If the primary cannot be asked, a [reader's](932-shared-lock-in-an-outage.md) lock is granted all
the same. The mount asks again every two seconds.

**Test.** The script, `shared_locks_exclude_between_mounts_by_their_bytes_and_kind`, `a_shared_lock_is_granted_in_a_cut_and_excludes_again_afterwards`, and
`shared_locks_conflict_by_their_bytes_and_end_with_their_term` in the simulator.

**Cost.** Taking and ending a shared lock are each a write in the primary, so an HDF5 open and close in another region take a round trip each. By counting its calls, an SQLite read takes four and a commit nine, where they took none and two.
A mount that dies or is cut off with a shared lock keeps writers out for 30 s. `Op::Lock` and the lease's row have changed.
