# 5607: a removed node's credential is still served

**Found by** the review of b8b6e82a, in a caveat of deployment.md.

**Showed.** A client with the credential of a removed metadata node reads a file of mode 600.

**Cause.** A node goes by the role in a certificate, and does not ask whether its holder is in the map. `admin remove` changes only the map.

**Fix.** `admin remove`, `replace` and `retire-region` revoke every credential that their directory has issued to a node which is neither in the map nor has a file there. That also catches nodes that were removed earlier. Run elsewhere, they say that nothing was revoked.

**Option that lost.** To have each server refuse a node that its map lacks. A server with an old map would refuse new nodes, and a removed node could still pose as a server.

**Cost.** Each such command calls every node, and takes up to 5 s longer if one is silent. A node that comes back into the map by a restore or a promotion needs `admin renew`. So a retirement that no other region has heard of revokes nothing yet, and says so.

**Test.** `5607-removed-nodes-credential-is-still-served.py`.
