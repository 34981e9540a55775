# 2940: `rejoin --export` took unmounted disks for empty ones

**Found by.** A tester of the fix of 2640, which caused it.

**Showed.** East came back without its metadata disks, and was started twice. `rejoin --export --yes` exited with 0, and a file that only east had was gone once the disks were back.

**Cause.** The fix of 2640 told the two apart by the durable marks. But the first start writes a new log and raises the mark.

**Fix.** Empty disks prove nothing, so an export of them needs `--lose-files`. A plain `rejoin --yes` gives those writes up anyway. It goes on, and says that it can list none.

**Options that lost.** Demanding the flag always would bring 2640 back. It was not built.

**Cost.** A rebuilt region rejoins without `--export`.

**Test.** `2940-rejoin-takes-unmounted-disks-for-empty-after-a-restart.py`.
