# 5215: S3's keys expired once their directory was made again

**Found by** the review of b8b6e82a.

**Showed.** Under an expiry on `/`, root removed `/.s3`. The next `s3 key create` made it again with no policy, and the key expired.

**Cause.** Only `policy set /` spared the directory. The rule lived in one client, and held only at the moment of that command.

**Fix.** The leader that is about to remove a file looks up `.s3` in the root, and removes nothing below it, whatever a policy says. `InForce::in_entry` has the same rule for `policy show`.

**Not chosen.** To have `prepare` set the policy. A gateway has no `admin` credential ([5206](5206-a-host-set-a-policy.md)).

**Cost.** One lookup for each directory in which files are due. A server of 0.3.0 spares nothing, so the upgrade must have reached all servers before a new command gives `/` its first expiry.

**Test.** The regression scripts 5215 and 4611, and `nothing_expires_in_the_home_of_the_s3_gateways`.
