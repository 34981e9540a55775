# Auditing the refusals, and a second reading of the changed tests

Many bugs were ended by refusing where two histories look the same. That is a fix only if the refusal is true: it comes where its condition holds, nowhere else, and changes nothing.
Each also changed tests that had demanded service. The auditor wrote none of that code, and none of those changes.

## How a refusal is checked

| Option | Outcome |
|---|---|
| Accept the new errnos wherever they come | Lost. A mount that always said `ENOSYS` would pass. |
| One new fault for each refusal | Lost. A seed deals out a fifth of the faults, so most runs would miss it, and each new fault changes what every old seed does. |
| Rounds that meet the refusal under any fault, and a small cluster that stages it in every run | Chosen, in `tests/audit/refusals.py`. The rounds find a refusal that comes without its cause. The stage finds one that is missing, or leaves a trace. |

The rounds are shared locks, and moves and links of open outputs. Any other round counts those errnos as violations, and now also `ESTALE` from a listing.
The stage has both in a cut, and resumed listings, FIFOs, untraced mounts, a host's quota commands, a refused upload's room, rebooted voters, `promote` and `rejoin`.

**Not checked by the audit:** the refusals of an `io_uring`, of a lock beside a relative or by an unseen caller, of `sendfile`, of a bound file and of a Python transaction, and wholly full disks. Only their scripts check those.

**Two wrong guesses**, which a short first run showed. Python calls `EOPNOTSUPP` `ENOTSUP`. And I took it that the primary never says "no locks". It did, 32 s into a cut from both other regions.
That is true, since its lease had ended and the survivors could have granted the lock. The judge allows it only then.

That run had a build without the fix of 3161. The new checks caught that seven times.

## The runs

Each had `--duration 4m`, on 32 cores that others were using too.

| Seed | Commit | Shape | Calls | Faults | Verdict |
|---|---|---|---|---|---|
| 868621 | `4a1be37d` | two sets, small logs | | | Could not tell. At a load of 570 it got about one core, and a `sync --contents` of its set-up timed out before any fault. |
| 868621 | `4a1be37d` | the same | 86,476 | 18 | I1 held, which [4016](bugs/4016-import-narrowed-a-copy-before-its-save.md) had broken on this seed. All 47 alarms were 3161, whose fix that commit lacks. |
| 645736 | `4c841297` | two sets | 121,528 | 20 | Every promise that it checked held. It met 48 refusals of open outputs. A first start was ended after a minute, since it had an older Python package. |

## The second reading

It covers each test that was changed or deleted between `ec2acdd3` and `e7c39489`. Most changes follow an interface, or turn a demand for service into one for the refusal that was decided on. These did not:

| Test | What was weaker | Outcome |
|---|---|---|
| `keeper/shelf.rs` | Every scenario ran as an admin, so none had the role of a mount. | Mended. Only those with quotas or purges do, and those that are expected to fail. |
| 2736 | It passed if a write succeeded and was lost. It had demanded an error. | Mended. |
| 1381 | It turned repair off, for a cause that was only guessed. | Undone. |
| 3108, both | As tests of a limit, they passed without the wait. | Mended. |
| 703, 1090, 1091, 1180, 1225 | With `O_DSYNC` the write itself saved, so their races could no longer fail. | Deleted. 4001 demands the refusal. |
| 2123, 2313, 3180 | They accept service as well as the limit, since they race. | Left. Each still fails on a wrong answer. |
| 3122 | It takes any error, and does not ask `lost-files`. | Left. |
| 3421, 3422 | They pass if every `sendfile` is refused. | Left. Other scripts demand that some are served, and that a repeat is. |
| The mount's model | It permits the new refusals of locks and moves, and never demands them. | Left. The scripts of 3100 and 3161 demand them. |
| 2419 | It judges only the end of a wait. | Right: the contract is no bytes for a whole timeout. Its owner saw it fail with the first cause planted, but did not run it on `ec2acdd3`. |

3620 and `keeping.rs` now count allocated blocks, and 3182 turns the scrub off. Both had measured something other than their promise, and their bounds are unchanged.
