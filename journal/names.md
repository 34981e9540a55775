# Plain names

`keeper`, `lab`, `trial`, `watch`, `tree`, and `store` beside `storage` told a newcomer nothing, and neither did types such as `No`, `Canvass` or `Sieve`. Earlier entries of this journal use those; `scripts/rename` has the table.

We renamed by script, in one commit (`96754d1f`), before any other work began: 7 crates and over 60 types. A script can also be run on old code. `c15dc10` and its parent, both put through it, gave a patch of the benchmarks that applied with no conflict.

- **Only code is changed, and code in comments' backticks.** `No` begins many sentences, and strings hold names of directories and metrics. So the script has a small lexer.
- **A rule has paths.** `Reign`, `Mirror`, `Ticket` and `Fault` each named several types.
- **Three first tries failed.** `BlockError` was taken in the client. `Ask` and `Vitals` are also the names of calls, which label metrics that users' dashboards rely on, so those two stay.
- **No byte changed.** The sorted bytes of the samples of wire 7, metadata 13 and disk 5 have the same SHA-256 before and after.

Methods, files and comments keep their old words until their module is rebuilt: `settle`, `seal` and `chore` are ordinary words, which no script can replace.

## Eight private words

A study of the code found eight words, used over 2,000 times, that stood for things which the field has names for. A second script replaced them in one commit, while no branch was open. Earlier entries keep them, in paths and commands too.

| Was | Is | Note |
|---|---|---|
| patience | timeout | `time_limit` where it would shadow tokio's `timeout`, and `timer` where it is a future. The client's `Patience` is `Timeouts` |
| desk | draft table | |
| pulse | tick | The failure detector's 10 ms tick became a *check* first. *Probe* lost, since Raft probes followers |
| heir | successor | `Heir` is `FileSuccessor`, since a volume's `Successor` is a disk. `heirs.rs` is `successors.rs` |
| leap | term jump | A clock's leap is a plain *jump*. `leaps.rs` is `term_jumps.rs` |
| keeper | maintenance worker | `keeper.rs` is `worker.rs`, the simulator's `tests/keeper` is `tests/maintenance`, and `scripts/bench-keeper` is `scripts/bench-maintenance` |
| reign | leadership | |
| veil | redact | `veil.rs` is `redact.rs` |

No byte that is stored or sent changed. These stay:

- The stored key `leaps`, and the call `ReportLeap`, whose name labels metrics.
- The names in the samples of released formats.
- *Heir* for a process that has inherited a descriptor, and the adjectives *patient* and *impatient*. Those are ordinary English.
