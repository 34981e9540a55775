# The audit without its excuses

## The problem

After failing runs, sixteen checks had been loosened, and real bugs then passed. The review of f470ff93 listed them.

## What was made strict

| Check | Now |
|---|---|
| `outrun` and `occupied` | No `ESTALE`, and no grace |
| Mappings | No `EIO`. Strangers may overlap only on two mounts, in an outage |
| Quotas | Writes in a fault count |
| `restore DIR` | Nothing may be left out |
| SQLite | An error needs an outage of the caller's region. Calls on a killed mount are not judged |
| A move of the primary | It has one instant, and the judge searches for it |
| Undecided rounds | The run exits with 3. The search has ten times the budget. `--ignore` is gone |
| Killed databases | Their earlier load is back |
| Read-ahead | A script counts the bytes that storage nodes read. It is listed under 1940, which is open, so it cannot fail CI yet |
| A power cut during a paced rebuild | It has a test again. Our first try cut the power first, and banned all unpaced reads. That failed, and by reading rightly so: a volume with no redundancy to spare does not wait for users |
| Unseen calls | Only a local disk's outcome: [1921](bugs/1921-unseen-write-was-told-no.md) |
| The race of links | It has writers from afar under cuts. One whose write is in doubt asks the cluster what became of that request |
| `a_region_reads_after_a_cut…` | The racing write may fail only once the fault has begun. If it was confirmed, it is there in the cut, and if refused, never |
| `TrustMarkUnasked` | The 100 seeds that restore whole machines must catch it, and do, since the bug is planted wholly |
| The scripts of the limits | They assert the promise, and are expected to fail. What does hold in them exits with 3 if it breaks, which fails CI |

An *outage* is a cut, a stopped mount, or a fault in which another call of that region failed. A second reader noted that one false error can thus excuse another.

**Still loose:** the fault runner's `EIO` after a long cut, which waits for 1943; and the mount's model.

## The runs

Each ran beside compilers or other tests, at a load average of 60 to 300 on 32 cores, with its data on tmpfs.

| Seed | Code | Calls; faults | Broken |
|---|---|---|---|
| 630000 | f470ff93 | 115,228; 18 | 1909 four times, 1910 twice, 1914 four times, 1809 twenty times. And **two confirmed appends were lost** beside a link, with no `fsync`, which we take for 1901 |
| 630001 | cfca9c3e, a debug build | 104,547; 17 | The rest of 1809, now 2597, 32 times. Two strangers on one mount mapped a file in an outage: 2593 |
| 630002 | all fixes but that of 2661, a debug build | 80,660; 20 | 2593 once. And SQLite said "malformed" once, on a mount that had been paused for about 46 s while another committed: 2598. The database was whole afterwards, with every commit |
| 640000 | f07cf1b2 | 98,473; 18 | 2597 four times, 2593 once |
| 640001 | f07cf1b2 | 105,296; 17 | 2597 twelve times |
| 640002 | a merge that had the primary's lease and most fixes up to 2906, a debug build | 84,375; 20 | Nothing. It has boto3's retries through paused gateways too. No round met 2851, which is open |
