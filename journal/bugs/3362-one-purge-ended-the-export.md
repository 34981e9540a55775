# 3362: one purge in a quota ended `rejoin --export`

**Found by.** A tester of the operator's tools. 0.2.0 did not have it.

**Showed.** After the cut, a full quota in the lost region purged a file from before the cut. The export said that the tree could not be read, and advised `--lose-files`. With that, ten readable files in other directories were neither listed nor exported, and the rejoin gave them up.

**Cause.** The comparison looked each removed name up at the cut, and a purged version gives an error there. Any error then ended the whole comparison.

**Fix.** A name whose version has been purged or pruned counts as removed. And an entry, a directory or a stage that cannot be read is named, and the comparison goes on. It fails only at its end, so `--lose-files` gives up no more than what was named.

**Cost.** While a replica set of the lost region is down, the command waits out its timeout for each directory on that set that it reaches, and not just once.

**Test.** `3362-one-purge-in-a-quota-ends-the-export.py`.
