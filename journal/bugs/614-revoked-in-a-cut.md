# 614: a cut-off region served a revoked credential

**Showed.** The script revokes a credential during a cut, and reads with it in the west.

**Cause.** A revocation was a change of the map, which only the primary can make and only the links between regions carry.

**Wrong guess.** We first wrote that no fix is possible while P5 holds, since the region cannot tell a cut with a revocation from one without. That is true only of a region that the operator cannot reach either.

**Fix.** Revocations are a set that only grows, so they need no consensus. `admin revoke` signs a record with the admin's key and gives it to every node in reach. A node answers once it has synced the record. Nodes gossip the records that their map lacks, and the registry's leader puts them into the map, which ends the gossip and tells the clients. The command no longer changes the map itself, so there is one path.

- *Why signed.* Unsigned gossip among metadata nodes would do, as they are trusted wholly. But a storage node may be the only one left that has the record, and must not be able to revoke anybody by itself.
- *A revoked signer* is not believed. Otherwise a thief with an admin's file could revoke every node from inside a cut, and the heal would spread that. The price is that a true record which meets its signer's revocation on the way must be made again.
- *A revoked node* is now shut out before the map says so, and never gets that map. A new client that met it first went on trusting it. So a node that knows of its own revocation takes no connections.

**Test.** `614-cut-off-region-serves-a-revoked-credential.py`, unchanged; three tests in `e2e/revocation.rs`; and one of forged records in `net/tls/notary.rs`. The test that expected a cut-off region to hear only after the heal now expects it to refuse at once.

**Cost.** Nothing is sent while the map has every record. A record takes some 700 bytes in each node's `revoked` file.
