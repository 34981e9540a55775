# 5203: a restored directory lost its policy

**Found by** the review of b8b6e82a.

**Showed.** After `rm -r` and `restore` of `/scratch/keep`, which had the expiry `never`, its files expired by the policy of `/scratch`.

**Cause.** A removed directory kept its quota for a restore, and nobody added the policy when policies came. [5205](5205-rejoin-gave-up-a-policy-unseen.md) is the same omission.

**Fix.** `DirSettings` has both, and `restore` and `rejoin` take it apart with no `..`, so a third setting will not compile until they handle it. The policy comes back in the transaction that makes the directory.

**Not chosen.** To set it with the quota, in the last step. The files would be restored under the policy above: a scratch tree would be copied to every region, and a slow or interrupted restore of `keep` would expire. That step can also name any directory, so a `host` could have put a removed directory's expiry on `/`.

**Cost.** One more read for each directory that is restored. It takes format level 3, and a client of this release.

**Test.** The regression script 5203, and `a_restored_directory_has_its_policy_before_its_first_file`.
