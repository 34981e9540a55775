# 326: a mount that was told to end unmounted its successor

**Showed.** `326-old-mount-unmounts-its-successor.py`.

**Cause.** Unmounting goes by path.

**Fix.** It unmounts only if the path still leads to its own device.

**Test.** The script.

**Cost.** None. A mount that another covers stays behind it, dead, when it ends.
