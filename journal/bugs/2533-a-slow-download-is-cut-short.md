# 2533: a slow download is cut short

**Found by** a tester of the clients.

**How it showed.** With no fault, a download that paused for 33 s ended at a multiple of 16 MiB.

**Cause.** The next reads had begun, and nothing polled them while the gateway waited for the caller. Their timeouts ran on.

**Fix.** Each read is a task, which ends if the download is dropped.

**Options that lost.** Beginning a read again after its timeout would double the wait in a real outage.

**Cost.** None.

**Test.** `2533-s3-slow-download-is-cut-short.py`.
