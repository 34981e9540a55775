# 816: another thread's unlock saved a file whose close had been refused

**Showed.** The fault runner, with seed 1 and unmounted disks: "a refused line was read".

**Cause.** It came with the fix of 311. An unlock chose the drafts that its process had changed, and then waited for each. One was in a close that was refused meanwhile, and the unlock saved it once the disks were back.

**Fix.** The unlock asks again, once it has the draft, whether the changes are still its process's. A last close that fails gives them up. Where `/proc` does not show that the file is still open, the unlock fails as that save did.

**Test.** `816-unlock-saves-a-file-whose-close-was-refused.py`.

**Cost.** After a failed save of a file that `/proc` does not show open, an unlock reports that failure without trying again. The bytes wait for their own close.
