# 2010: a listing that starts after its prefix never ends

**Found by** the review of f470ff93.

**How it showed.** With `StartAfter` beyond a directory of 1,100 entries there was no answer, and the gateway spun on after the caller had left.

**Cause.** A floor that does not begin with the directory's key was taken to lie below it. The first page was then read for ever, in a task that outlived the connection.

**Fix.** The walk leaves a directory that is wholly below the floor. A get, head or listing now runs in its connection's task, and ends with it.

**Options that lost.** A bound on the pages of one request would hide the mistake, and fail honest listings.

**Cost.** None.

**Test.** `2010-s3-listing-after-its-prefix-never-ends.py`.
