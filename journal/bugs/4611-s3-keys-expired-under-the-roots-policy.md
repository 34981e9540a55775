# 4611: S3's keys expired under the root's policy

**Found by** the auditor, by asking which files below `/` are not the user's. No release has it.

**Showed.** After `policy set / --expire-after 3s`, `s3 key list` was empty. Keys and the parts of uploads are files below `/.s3`, which nobody changes.

**Fix.** That command first gives `/.s3` the expiry `never`, unless it has one. `policy list` shows that, and root can change it.
An exception in the shards would have to know a directory by its name, and `policy show` would need it too. A program that calls the client library has to do the same by itself.

**Test.** `4611-keys-expire-under-the-roots-policy.py`.
