# 3034: a directory in a key's place defeated its revocation

**Found by.** A tester of the clients and connectors.

**Showed.** A user moved her key's file away and made a directory of its name. Root's `revoke` said "is a directory", and she could move the file back later.

**Cause.** A revocation saves an empty file under the name, and no save replaces a directory.

**Fix.** The revocation moves such a directory aside, and tries again until its timeout.

**Options that lost.** Removing the directory would erase whatever it holds.

**Cost.** The directory stays beside the keys, under a name that is no key's.

**Test.** `3034-directory-in-a-keys-place-defeats-its-revocation.py`.
