# A status that gives advice, and a runbook that is a test

## The problem

`status` printed two tables, and left the reader to know which figure was bad. It did not name a dead storage node, and
with the primary down it could not connect at all unless told another region.

## What we do

It gives a verdict and then troubles, each with a remedy. The tables are behind `-v`. The judging is in the command and
not in the servers, since it is most needed when they have no majority. Its exit code stays 0, because scripts read its
JSON while they cause faults.

`docs/running/operations.md` is run by a test: its console blocks are the commands and what they must print, and its comments
cause the faults. A test with its own copy of the commands would have let the page rot. The price is that the page uses
the dev cluster's names, and that `systemctl` is stood in for.

`ls` hides no names, unlike coreutils: scripts had been told that it lists a directory, and a hidden file is a surprise
when `rmdir` fails. `du` counts lengths, since a file's room depends on its code and is taken in every region.

## Added nodes and the relay

A node reads its routes when it starts, so the relay cannot be put in front of an address that is chosen later without
restarting every node. A dev cluster therefore keeps eight addresses for each region, with their routes, and
`dev address` hands them out. A node at any other address still works, but only what it dials goes through the relay,
and `dev start` warns of that.

## A diverged learner is still only reported

It holds the last copy of writes that the primary has lost. Emptying it by itself would destroy them, and refusing to
read would keep the operator from copying them out.
