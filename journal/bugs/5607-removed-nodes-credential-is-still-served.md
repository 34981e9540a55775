# 5607: a removed node's credential is still served

**Open.** No fix has been tried.

**Found by** the review of b8b6e82a, in a caveat of deployment.md.

**Shows.** A client with the credential of a removed metadata node reads a file of mode 600.

**Cause, by reading.** A node goes by the role in a certificate, and does not ask whether its holder is in the map. `admin remove` changes only the map.

**Fix left to try.** Have `admin remove` and `retire-region` revoke the credentials that were issued to their nodes.

**Test.** `5607-removed-nodes-credential-is-still-served.py` is expected to fail.
