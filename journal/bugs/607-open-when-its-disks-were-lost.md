# 607: a file that was open when its disks were lost closed with success

This was reproduced in the simulator, and has the cause, the fix, the tests and the cost of [102](102-open-files-across-a-repair.md).
