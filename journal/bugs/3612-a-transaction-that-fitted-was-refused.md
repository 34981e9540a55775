# 3612: a Python transaction that fitted in its quota was refused

**Found by** the author of the fix of [3523](3523-a-transaction-can-still-exceed-its-quota-halfway.md). The fix of 3332 caused it.

**Showed.** In a quota of 1 MB, a transaction replaced a file of 600 kB with 10 kB, and then with 500 kB. It raised `EDQUOT` and saved nothing. Without a transaction both saves succeed.

**Cause.** The check counted only the last save of a path, so it missed that the 600 kB give way to the second save.

**Fix.** That of 3523, which plays the saves through in their order.

**Cost.** Nothing more.

**Test.** `3612-transaction-is-judged-unlike-its-saves.py`.

**Since.** [3611](3611-a-transaction-counts-on-history-that-stays.md) refuses this very transaction again, on purpose: a reader or a snapshot may keep the 600 kB, and the first save would then stand alone.
