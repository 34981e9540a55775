# Creates from afar go side by side

## The problem

From 100 ms away, 16 processes saved 9 files a second in one directory, which is one for each round trip. A create asks the primary whether its path holds and its name is free, and did so while Linux had the directory locked.
**The limit** is two round trips for a file, the open's and the close's: 16 in 0.22 s, or 73 a second.

## The options

| | |
|---|---|
| Return from the create early | It was tried, and was wrong: [1909](bugs/1909-create-from-afar-returned-early.md) |
| Delegate the directory to the mount | A stand-in with no protocol took `tar -x` from 241 s to 134, where `put -r` takes 1.5. Each move of an ancestor would have to recall it |
| **Ask at the lookup of the directory** | Chosen. A toy file system went from 6.5 to 45 files a second |

That lookup is in the same system call, so the check still falls between the open's call and its return. Its result rides on the caller's trail, which holds only for a call with the same arguments, so no clock decides.
A bare name has no such lookup, nor has a directory that `--cache` keeps. `O_EXCL` is a write of its own, under the lock. Those stay as they were.

## Wrong guesses

- **We asked at every lookup of the directory.** Six creators then took three trips. The first lookup of a name has all others wait for it, with the directory above locked, and each then asked for itself. Now only a lookup of a known directory asks.
- **Each create after the first took two trips to open**, also for one process: 215 ms, where the old code took one. We blamed the catch-up, put a check of the path in its place, and saw 130 to 160 ms in an unoptimised build. An optimised one showed 215 again.
  The cause was the directory's lease. The lookup let go of it at once if it was there, it was given up during the check, and the create took a new one under the lock. The slow build had only shifted the timing.
  The check stayed, since it has the primary judge the path. The test now also counts two creates in a row.

## Figures

`scripts/time-mount --only afar`, in files a second. The cluster and the mount shared 8 cores, on a machine whose others were overloaded.

| | Three runs |
|---|---|
| f1cd14a7, optimised | 9.3, 8.9, 8.9 |
| With the lost lease, optimised | 48.5, 48.8, 49.2 |
| As it is, **unoptimised** | 45.3, 50.1, 53.7 |

One process of that last build takes 121 to 130 ms for each open. A release build makes [62 to 66](mount-default-speed.md#release-builds-on-32-cores), of the 73 that two trips allow.
