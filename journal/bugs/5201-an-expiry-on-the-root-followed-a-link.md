# 5201: an expiry on the root emptied a directory that a link named

**Found by** the review of b8b6e82a.

**Showed.** A user made `/.s3/uploads` and `/.s3/keys` as symbolic links before any gateway had run. Root's `policy set / --expire-after 365d` then emptied the directory that the first named, and gave the second's the mode 1777.

**Cause.** The command prepared `/.s3` in order to give it the expiry `never` ([4611](4611-s3-keys-expired-under-the-roots-policy.md)). That is safe only with a client that follows no link, and each caller had to remember it. This one did not.

**Fix.** The command no longer touches `/.s3`, since the server spares it ([5215](5215-s3-keys-expired-in-a-new-home.md)). `prepare` refuses links by itself.

**Test.** The regression script 5201.
