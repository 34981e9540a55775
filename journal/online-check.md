# Checking a cluster while it changes

## The problem

`tidewater check` must say that each file is reachable exactly once, while thousands are being moved. Walking
the tree finds only what is reachable, so it cannot see an orphan; and reading each shard's newest state shows a
moved file twice or not at all.

## What we do

It reads the raw rows of every shard, live ones before ended ones, and keeps the versions whose lifetime covers
one instant. That is the same cut that other regions read at, so the tree's checks are exact. Records, the
coordinator's parents and blocks have no history, and can disagree with that instant for a moment. For those it
makes a second pass, and reports only what both passes found.

Against that: holding still with a lock (not online), or giving records a history too (a cost on every save, for
the sake of a rare command).

## What went wrong

- A stranded intent that was its shard's last entry went unseen, since safe time then equals log time. The test
  that plants one passed once by luck, and failed the next time. The page now says when its oldest intent was logged.
- The test that plants wrong parity failed because the scrub had mended it first, with a period of 1,000 days. In a
  new cluster the clock counts from zero until most voters are heard; a keeper had read it then, saw 57 years pass,
  and scrubbed everything. A client would likewise have dated its first request in 1970. Nodes now refuse to tell
  the time until it is set.

## Limit

The checking process holds every entry in memory. That will do for tens of millions of files, not for two billion.
