# 3331: `cp -a` onto an S3 object relabelled the version that it replaced

**Found by** a tester of the clients and connectors. It was a gap in the fix of 3035.

**Showed.** A compressed object was copied onto a plain one by `cp -a`. After `restore`, a get gave the plain bytes with `Content-Encoding: gzip`.

**Cause.** `cp -a` sets the attributes before its close. The mount kept only the digests for the save, and set the others on the version that was still listed.

**Fix.** While a file other than a log has unsaved bytes, all the attributes that the gateway uses wait for its save.

**Cost.** Other machines see a `user.mime_type` that is set on such a file only together with the bytes that it describes.

**Test.** `3331-cp-a-onto-an-object-relabels-its-old-version.py`.
