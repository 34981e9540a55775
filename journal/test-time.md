# How long the tests take

The whole suite took 19 minutes on 32 cores, and had never run on two. No check was to be dropped or weakened.

## Where the time went

From the log of one run, with the dependencies already built:

| Part | Seconds | Why | What we did |
|---|---|---|---|
| End to end | 507 | One test made a million `stat`s, one after another, and waited for each. No other took a minute. | 16 processes share them: 73 s with its set-up, on 16 quiet cores. |
| The fault runner and scenarios | 256 | They took turns, for the sake of small machines, and mostly wait for the clock. | With 16 cores or more they run side by side: 146 s, on a busy machine. |
| Simulator | 178 | Each sweep had the machine to itself, even one of a few seeds. | Sweeps share the cores seed by seed. |
| Keeper's scenarios | 68 | The same. They need 233 core-seconds, so nine tenths of the machine were idle. | The same. |
| Lints and building | 90 | | The fuzz targets are checked beside the rest, and the tests are built without waiting for the Python package. |
| All else | 65 | | Nothing. |

The crowd of callers found a bug: the mount's memory was bounded only for one ([mount-inodes](mount-inodes.md)).

## What we left

- **More optimisation.** At level 2 in place of 1, forty seeds took 14.6 core-seconds in place of 18.5. We guess that the longer build takes that back, and every edit would pay for it.
- **Another allocator for the simulator.** All of libc is 11% of its profile.
- **The simulator beside the real clusters**, which leave cores idle. The clusters' patience is real time, and so is the limit of the search for a linear order.

## On two cores

We ran some parts, under `taskset` and with priority over the machine's other work. All passed. The four trials took 261 s.
Ten of the heaviest end-to-end tests took 395 s together: the million entries, `pjdfstest`, a rolling restart of three regions, the demo and the console among them.
A seed takes 0.46 to 0.48 core-seconds, so the 2,000 are eight minutes. The whole has not been run there; from these parts we expect 60 to 80 minutes, a quarter of it building.

## Stages side by side

The suite had grown to 24 minutes, and the aim was 12. `scripts/test` now installs, builds and lints at once, and runs each test binary as a stage of its own.

- **Everything at once** failed. Under `nice`, the tests of `net` were starved by the simulator, and found their peers unreachable. The machine had other work too, and a load of 1,200.
- **The bug scripts beside the end-to-end tests and Python** took about 11 minutes, at a load of 300 to 500 with builds beside them. No end-to-end test failed. But the three heaviest scripts (320, 523 and 524) ran out of time, and 125 could not tell.
  We had taken the scripts for mostly asleep. The nodes used 14 to 18 cores, and the disk did 55,000 writes a second.
- **So there are three phases** after the build: what only computes, with Python; the end-to-end tests with the fault runner; and the bug scripts. That gives up the aim for a suite that passes.

What would reach it: clusters that scripts share, a shorter lease for tests, and fewer syncs in an idle cluster.

## Scripts in memory, longest first

The scripts now run 48 at a time on `/dev/shm`, where 18 ran on the disk. That stage went from about 14 minutes to 8. **The whole still misses its 12 minutes**, since the phases follow each other:

| Phase, in a clean clone on 32 cores | Seconds | What limits it |
|---|---|---|
| Build and lints | 399 | The cores, and then a chain of crates. An audit ran beside it |
| The simulator | 590 | The cores: over 160 core-minutes for `simulated` alone. Then one seed can run on by itself, as one of `catches_accept_late_prepare` did for minutes |
| End-to-end tests | 390 | Real time, and a tail of the longest tests |
| Scripts | 481 | The cores, of which their nodes keep 17 busy |

So the work itself is more than 12 minutes of this machine, and no order of stages reaches the aim. Not tried: a higher level of optimisation for the simulator alone, and stopping a search's other seeds once one has caught its bug.

**Two traps.** A build of the whole workspace has more features of the dependencies than the README's build, which so failed to compile while every test passed. The lints now check it by itself.
And three scripts that we had taken for unsteady each had a cause: [4260](bugs/4260-get-r-blocked-the-runtime-on-a-slow-disk.md), [4261](bugs/4261-a-slow-move-into-a-quota-was-confirmed-uncounted.md) and [4262](bugs/4262-a-test-of-read-ahead-counted-the-scrub.md). Two of those were the product's.

A cold release build with thin LTO took 128 s on 32 quiet cores, where fat LTO took 8 minutes on a busy machine.
