# A profile-guided build

**The problem.** A call runs through much code that is each too small to tune, so the servers' profiles are flat. A trial at `ec2acdd3` with thin LTO, trained on 12 s of the mix and 12 s of writes, took 22% off the servers in the mix, 20% with writes alone and 15% off the read ports.
Those builds ran side by side on a busy machine. One after the other, the gain was 7 to 10%.

**The design.** `scripts/build-tuned` builds with counters, trains, and builds again, and `scripts/package` uses it.

- **It trains at each build, and no profile is kept in the repository.** A function that has changed loses its profile without a warning, so a kept one would decay unseen. The price is that two builds differ, and that packaging needs `/dev/fuse`.
- **It trains on all that users do**: a crowd with a user's credential, ten times the writes, each single operation, coded files, and six jobs on a mount. Code that never ran is built as cold, so a profile of the mix alone could slow large files.
- **The rates follow the number of cores**, and are low. A cluster that is overloaded would train the code that sheds calls.
- **`llvm-profdata` must be of the compiler's LLVM.** Debian 12's plain one is 14, and Rust 1.95 has 22. The script looks for the right one before it builds, and says how to get it. It installs nothing.
- **The first build links with thin LTO.** Counters are put in before linking, and Cargo gives both builds the same symbols as long as the profile's name is the same.
