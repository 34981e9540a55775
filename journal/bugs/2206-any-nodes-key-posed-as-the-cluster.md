# 2206: any node's key, even a revoked one, could pose as the cluster to a new client

**Found by.** The review of f470ff93, in what security.md admitted.

**Showed.** A listener with a revoked metadata node's credential was accepted by a client whose first connection was routed to it. So was one with a storage node's.

**Cause.** Clients dialled metadata nodes as "any node of this cluster", and learnt revocations only from the map, which the impostor supplies. A starting node asked "any node" for revocations too, so a storage node in that place could have had it refuse everybody.

**Fix.** Each such dial now demands the role of a metadata node. A cluster file has [a list](2905-old-clients-refused-a-file-with-revocations.md) of revoked serials, which holds before the first handshake. `admin revoke`, and each command that updates the deployment's files, keep that list in `cluster.toml`, and `issue` copies it. For files that were issued earlier, `admin revoke` prints the line. Only credentials that could be a metadata node's are listed.

**Options that lost.** Neither was built. A client could ask a second metadata node before it believes the first. That needs no change to any file, but two stolen keys defeat it, and it doubles the handshakes of a crowd that starts. A client could keep what it has heard on its own disk. That does nothing for a machine's first run, and a compute node's file is often read-only.

**Cost.** A client of 0.2.0 ignores the list. A file that never gets the line stays open to that one key: nothing that a process can learn before its first connection comes from the cluster.

**Test.** `tests/regressions/permissions/2206-revoked-nodes-key-poses-as-the-cluster.py`, and `a_new_client_believes_no_storage_node_and_no_revoked_metadata_node`, whose first assertion shows that its impostor works.
