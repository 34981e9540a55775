# 2905: clients of 0.2.0 refused a cluster file that listed a revocation

**Found by.** A tester of the fix of 2206, which caused it.

**Showed.** After a metadata node's routine renewal, each file from `issue` made an old client exit with "unknown field `revoked`".

**Cause.** The list was a new key (374fd5a9). We had accepted that as a cost, but deployment.md promises that clients need never be upgraded.

**Fix.** The serials are lines within `authority`, below the certificate. PEM allows text there.

**Options that lost.** A comment would be dropped when a file is written anew, and a second file when the first is copied. Neither was built.

**Cost.** Old clients work on, without the protection.

**Test.** `a_new_client_believes_no_storage_node_and_no_revoked_metadata_node` checks that the file gains no key.
