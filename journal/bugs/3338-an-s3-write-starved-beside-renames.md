# 3338: a far S3 copy or put starved beside a job that publishes by renames

**Found by** a tester of the clients and connectors. For the copy it was a regression of the fix of 3001.

**Showed.** A job wrote `status.tmp` and renamed it onto `status` every 20 ms. From 150 ms away, a copy of that key and a put onto it got 503 at their timeouts.

**Cause.** The pause that a starving write takes held up saves, and not renames.

**Fix.** The gateway takes the pause that a link takes, which holds up whatever would replace the file.

**Cost.** It needs `finalize`. Such a rename waits for a round trip, as a save does.

**Test.** `3338-far-s3-write-starves-beside-a-writer-that-renames.py`.
