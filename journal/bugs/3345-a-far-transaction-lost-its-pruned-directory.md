# 3345: a far Python transaction got "not found" beside a neighbour that comes and goes

**Found by** a tester of the clients and connectors. It was a gap in the fix of 2907.

**Showed.** The primary put and deleted one key in a loop, which pruned its prefix each time. From 150 ms away, a transaction with two files under that prefix raised `FileNotFoundError`.

**Cause.** The check before the first save made the pruned directory again, once, and then found it pruned anew.

**Fix.** If the directory could be made again, the check leaves its absence to the save, which keeps it from being pruned.

**Cost.** None.

**Test.** `3345-far-transaction-fails-beside-a-neighbour-that-comes-and-goes.py`.
