# A profile-guided build

**The problem.** A call runs through much code that is each too small to tune, so the servers' profiles are flat. A trial at `ec2acdd3` with thin LTO, trained on 12 s of the mix and 12 s of writes, took 22% off the servers in the mix, 20% with writes alone and 15% off the read ports.
Those builds ran side by side on a busy machine. One after the other, the gain was 7 to 10%.

**The design.** `scripts/build-tuned` builds with counters, trains, and builds again, and `scripts/package` uses it.

- **It trains at each build, and no profile is kept in the repository.** A function that has changed loses its profile without a warning, so a kept one would decay unseen. The price is that two builds differ, and that packaging needs `/dev/fuse`.
- **It trains on all that users do**: a crowd with a user's credential, ten times the writes, each single operation, coded files, and six jobs on a mount. Code that never ran is built as cold, so a profile of the mix alone could slow large files.
- **The rates follow the number of cores**, and are low. A cluster that is overloaded would train the code that sheds calls.
- **`llvm-profdata` must be of the compiler's LLVM.** Debian 12's plain one is 14, and Rust 1.95 has 22. The script looks for the right one before it builds, and says how to get it. It installs nothing.
- **The first build links with thin LTO.** Counters are put in before linking, and Cargo gives both builds the same symbols as long as the profile's name is the same.

## What it gains

At `46a6e048`, with thin LTO on a quiet machine of 32 cores, the main job from 40,000 clients at 260,000 a second. Each build ran once at that rate, for 8 s:

| µs a call | Plain | Guided | Change |
|---|---|---|---|
| Metadata nodes | 38.9 | 33.2 | -15% |
| of which the read ports | 17.3 | 17.0 | -2% |
| Storage nodes | 11.5 | 10.5 | -9% |
| The load | 32.0 | 26.3 | -18% |

The ports gain almost nothing now, where the trial gave 15%. We guess that the flat index has left them mostly the kernel and the cipher.
The highest rates that held in steps of 50,000 were 210,000 and 310,000. [The measurements](measurements/from-the-manual.md#40000-clients) have every run. For two minutes the guided build missed at 310,000, with a stall of 3 s that we have not explained, and then held at 279,000.

**What failed.** The first try used the profile `dist`, beside a plain build with fat LTO, and was stopped after 20 minutes with no log. With `release` the whole script took under 11 minutes, beside two other builds.
What the profile does to large files and to a mount was not measured.

**Fat LTO lost.** Later the script did run to its end with `dist`, at `71ab851c`, on six busy cores. The last link took 20 minutes on one core and 8 GB, where thin LTO with the same profile took under 4 on eight.
In turn on eight cores, at 50,000 calls a second from 4,000 clients, fat LTO took 39.3 and 41.8 µs a call on the metadata nodes, and thin 41.9 and 43.1. The load took 21.2 and 22.9, against 22.2 and 23.9.
So it saves 3 to 6%, which is about what one run differs from the next. A build that takes half an hour is one that nobody measures, so the package has thin LTO, and `scripts/build-tuned dist` the other.

That run also showed two faults of the packaging. The training waited five minutes for its mount to end, since another mount namespace had a copy of it. And the wheel did not build, since `python/Cargo.lock` was out of date and the tests had rewritten it silently. They now build with `--locked`.

For comparison, `92fd7787` with fat LTO once held 250,000 for two minutes, before the safety fixes that took `ec2acdd3` down to 160,000.
