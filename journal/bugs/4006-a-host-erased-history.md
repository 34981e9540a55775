# 4006: a host's credential erased others' history in every region

**Showed.** With the `host` credential that every compute node has, `rm -r` and `quota purge / --all-users` erased another user's blocks within seconds, with seven days of retention. security.md said that a host cannot erase a block.

**Cause.** The purge asked only whether its user was root, and a host may say that it is anybody.

**Fix.** `metadata/src/quotas/authority.rs` goes by the credential, at the first node, and logs the caller. We went through each call that a host may make, and asked whether it can shorten the life of another's bytes.

| Call | Could it? | Now |
|---|---|---|
| `PurgeHistory`, for all users or for "its own" | yes | refused, in every scope |
| A `Mutate` that sets a quota | yes: history gives way to the next write | refused, and so is removing one |
| A save or a claim under another file's id | by reading, yes: only users had to show the id's key, and a record goes by the id | a host shows the key too |
| A write in a quota that an admin has set | yes | [4141](4141-a-host-has-history-give-way.md) |
| Counting a directory against a quota, as the S3 gateway does | only as a move there does | allowed, and a part of 4141 |
| Restoring a directory with its quota | the leader takes the limits from the history, so an admin set them | allowed |
| Deleting a snapshot | its files stay for the retention period | allowed |
| `WriteBlock`, `RelayCopies`, `ReportLeftover` | no: they take the file's key | |
| `ReportDamage`, `ReportSliceDamage` | no: the node reads the block itself | |
| Reads, pins, locks, `OpenVolumes` | no: they keep bytes longer, or change nothing | |

A `user` credential for root is treated as a host, since it can `chown` any file to itself.

**Options that lost.** Letting a host purge "its own" user's history protects nothing. Letting it purge one directory, for the S3 gateway's parts, would need proof that nothing was moved there, and a directory can be renamed to look like any other.

**Cost.** A user on a compute node needs a `user` credential for `quota purge`. A gateway with a `host` credential leaves an upload's parts for the retention period. So that they take no quota meanwhile, an upload that ends now stops counting first, which is one more write in a cluster with quotas.

**Tests.** `tests/regressions/{quota,s3}/4006-*.py`, and `a_host_cannot_save_under_the_id_of_another_file`.
