# 3202: import hands the gateways' directory to a user

**Found by** a fixer, from a tester's lead.

**How it showed.** A user made `.s3` in a tree that all may write, and root imported the tree onto `/`. She then owned the cluster's `/.s3`, and could move its keys and uploads away and put her own directories in their place.

**Cause.** Import gives a directory that is there already its source's owner and mode. A gateway takes `/.s3` back only when it starts.

**Fix.** Import lists such a directory as not imported, unless it is root's and nobody else may write it.

The lead itself was that a user can move `/.s3` after an import has made her the owner of `/`. That breaks no promise: root chose the top of the source, and the owner of `/` can swap every bucket too. The manual now says so.

**Cost.** Such a directory must be imported under another name.

**Test.** `3202-import-hands-the-gateways-home-to-a-user.py`.
