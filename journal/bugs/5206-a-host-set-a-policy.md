# 5206: any `host` credential could set an expiry on `/`

**Found by** the review of b8b6e82a.

**Showed.** With the credential of any compute node, `policy set / --expire-after 1s` removed every file, and `--regions none` stopped all copying.

**Cause.** The rule was "only root", and a `host` may act as root. Quotas had been closed to it for the same reason, and policies came later.

**Fix.** The node that a client calls refuses a change of a policy just as one of a quota, and logs it. J9 and X3 say so. A [restore](5203-a-restored-directory-lost-its-policy.md) gives a policy only to a directory that it makes, so that is no way round.

**Cost.** A script that sets policies needs an `admin` credential.

**Test.** `only_an_admin_sets_a_policy_and_only_root_removes_its_directory`.
