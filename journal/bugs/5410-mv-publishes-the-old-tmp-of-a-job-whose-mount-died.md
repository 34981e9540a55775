# 5410: `mv` published the old `tmp` of a job whose mount had died

**Found by** the review of b8b6e82a.

**How it showed.** `tmp` was left by an earlier run, the mount died before the job's first line, and `mv` put that old file over `final`.

**Cause.** Only a save marked a file, and a truncation alone is not saved until the close.

**Fix.** The version that an output is to replace is marked in the cluster as soon as the open is known for an output. It also has a [write intent](../write-intents.md) from the open on, which needs no primary.

**Cost.** One more write, and so a round trip to the primary, for each redirection onto a file that exists. That file stays unmovable if its job fails, until it is written anew. If a cut begins between the open and the mark, other machines learn of it only when the cut ends.

**Test.** `5410-mv-publishes-the-old-tmp-of-a-job-whose-mount-died.py`.
