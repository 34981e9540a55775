# Changing the primary region

The argument is in `crates/promotion/src/lib.rs`, and the promises in [docs/running/primary-region.md](../docs/running/primary-region.md).

## The problem

If the primary burnt down, two whole copies stayed read-only for good. The runbook's answer was to copy the tree into a new cluster. Nor could the primary be switched off for a weekend.

A learner's 258 logs end at different times, so they cannot simply become the voters': one shard has put a file that another has not taken out. They must be cut at one time, and that takes back entries which learners have applied.

## How to take entries back

| Option | Against it |
|---|---|
| Roll forward from the longest logs | A shard may lack a prepare, and any writes before it. |
| Undo records | Old values for every write, in snapshots too. Many tables have no history. |
| Hold back *apply* until the region has logged that time in every group | One more round of gossip before each write from afar is answered, which we guessed at 10 to 20 ms. It also couples the groups. While one pulls a snapshot the others apply nothing, stop taking entries, fall off their leaders' logs and need snapshots in turn. And the registry's learners would stand still whenever any shard does. |
| **Hold back the *flush*** | Memory bounds how far a group can be ahead. Entering the next epoch takes a restart. Chosen. |

We had planned to hold back apply, and only the last option was built. The others were judged by reading. A replica already applies into memory, flushes every two seconds or so, and rebuilds itself from checkpoint and log at
every start. So a flush only has to wait for the tide mark, which exists. That adds no message, no sync and no wait to any write: a learner notes 16 bytes for each command until it is flushed.

Both ways need an escape, since the mark stands still while a replica set of the primary is down. Ours is at 32 MiB, a full log or a snapshot. `promote` then says that there is no consistent cut, and takes `--accept-damage`.
Stalling the learners instead would have made every cluster less steady for the sake of a few.

Two things did change for every cluster. The tide mark waits for the coordinator and the registry too, which share their seal messages with shard 0. And calls between voters carry 8 bytes of clock each way.

## What else became simpler

- **Nodes restart, and swap no roles in the process.** Half of a node's tasks and routes depend on its role. A restart also ends every held answer and every datagram ticket, each of which would have needed a rule. It costs the caches and the connections.
- **The cut is made in memory at every start**, by the record of all earlier epochs, and only to logs with no later entry. So there is no order of writes to get right, and an old disk is cut like any other.
- **A move logs no freeze and drains no transactions.** Nodes refuse proposals for at most 5 s, so a command that is killed then leaves nothing behind. The fence makes it safe, and the next coordinator settles as ever.
- **A move takes the next term, and not one with the epoch in it.** That would have been a leap, and started a pass over the whole tree. Calls are fenced by their epoch anyway.
- **Calling off is a value of the same Paxos.** A plain "unfence" is wrong: a cut that one node had accepted could be adopted later, after the mark had passed it.
- **A promotion is a leap**, so tails branch, cached paths break and mirrors are read again, as after a restore. We kept the pass too, which `--accept-damage` needs.
- We thought of refounding each group with an empty log, which needs no agreed positions. Every replica that was a few entries short would then pull a snapshot, and that is most of the third region.

## What we got wrong

- We first cut by the time at which a command *ends*. One entry of the coordinator makes several decisions a nanosecond apart, so a seal can fall among them, and a move that was shown would have been cut. It goes by the beginning now. Found by reading.
- A lost primary that ran on has counted the outage, and the survivors have not. On rejoining, its clock would have aged every lock and open file by that much. A node now drops its clock when it enters an epoch.
- `rejoin` waited until a client of that region had synced. A region that was still cut off synced with itself at once, and the command said that all was well. The test on a mount found it, by forgetting to heal the cut.
- The clock first went with every call of a voter. A test that counts the bytes between regions found 24.
- Faster failover, written at the same time, gave calls to leaders a path of their own, with no clock. The scenario of `CallWithoutClock` failed as soon as the two met.
- `check` went by the cluster file, and so failed on the lost region. We found that by hand.

## What was measured

On real processes under the main job, the longest write in two moves took 3.1 s, so **the goal of 3 s is just missed** (one run, a debug build). The simulator's worst was 3.3 s while the command polled both regions after the pause,
and is below 3 now that the pause's own replies give the logs' ends. We did not measure what the real 3.1 s consist of. Candidates are the restart, the 400 ms before a first election, and a client's
500 ms between two fetches of the map.

**The 3.1 s did not repeat.** With the same code and job, on eight cores that ran nothing else, the longest wait was 1.17, 1.25 and 1.54 s in three runs of two moves (the last a debug build). By the nodes' logs, a restart takes
0.1 to 0.7 s, mostly for the store's recovery, the first election comes 0.4 s later, and the last up to 0.4 s after that. We changed nothing. The first run may have shared its cores.
In `dev up` the command reaches all regions without delay, so a real one adds five or so round trips. The simulator has those.

**The held flush** was timed with a switch that was not kept: the main job from the west at 6,000 calls a second, for 6 s, alternately, on three seeds. Each run has only some 175 publishes.

| A publish, in ms | Median | Slowest 1% |
|---|---|---|
| Flushes held | 75.7, 75.6, 74.8 | 109, 92, 91 |
| Not held | 75.5, 74.4, 74.9 | 92, 93, 93 |

So it costs about a millisecond at most, which these runs cannot tell from nothing. The clocks were not timed.

## How it is tested

`simulated/primary_changes` moves and promotes under load, kills and races the commands, and rejoins. The usual checkers must explain every call of the survivors, and the lost region's writes up to the cut.
They used to take region 0 for the primary, and now go by what each call's client knew. Each of these planted bugs has a scenario that catches it:

| Bug | What happens |
|---|---|
| `CutWhereLogsEnd` | a moved file is in no directory |
| `CallWithoutClock` | so it is here: the coordinator's "finished" is kept, and the shard's settle is cut |
| `FlushPastMark`, `MarkPastCoordinator` | there is no consistent cut |
| `IgnoreRegionAhead` | a write that the third region acknowledged is gone |
| `FollowWhileFenced` | a write beyond a chosen cut is acknowledged |
| `ForgetAcceptedEpoch` | two epochs have one number |
| `AdmitOldEpoch` | the old primary, rebooted, stops the survivors |

Seeds from 10,000,000,000 on move the primary among random faults, with racing and killed commands. They are a family of their own, so that no other seed changed. They do not promote, cut power or lose disks.

The runbook's part on a lost primary founded a second cluster and copied the tree. It now promotes.

## What is left

- `ConfirmSite` from afar now waits for the tide mark, since blocks are erased on its word. No planted bug covers that, nor the first epoch of new sites.
- A volume's number is its place in a table, so one that only the lost region knew of is given out again. Its sites begin at a later epoch.
- The version before a lost append is not held beyond the retention period, though one that was replaced is.
- `bench` starts clients in every region of the cluster file, a lost one too.
- There is no mode in which the primary acknowledges only what another region has.
