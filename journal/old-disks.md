# Coming back with an old disk

The rules are in `crates/consensus/src/replica/proof.rs`. This is why they are as they are.

## The problem

A node cannot tell a crash from a restored backup by looking at its disk. If it has forgotten a vote or an
acknowledgement, plain Raft can elect a leader that lacks a committed entry. The starting design had the cure: a
voter is *unproven* until a high-water mark, an entry with its boot nonce, or a survey of every other voter
proves it. What follows was found by reasoning while building that, except where a test is named.

## An empty disk keeps its id

The design gave an empty disk a new replica id, added as a learner. That needs two changes of members for each of
258 groups, a way to mint ids while the registry itself may be down, and a separate way to found a cluster.
But the proofs assume nothing about how old a disk is. So an empty disk is the oldest disk, and founding is a
survey among empty logs. The price: a cluster is founded only once all its nodes are up.

## What the design left out

- **Old members.** An old disk also has an old list of voters. An emptied founder could survey two others that
  have since been removed, and found the group a second time. So a removed replica keeps the members that left it
  out, each report carries the sender's members and any change proposed in its log, and the survey goes on to the
  newest voters heard of.
- **A floor can be out of reach.** The best log heard may end in entries that were never committed. If its disk is
  then lost, nobody can ever be elected. So a replica that is behind its floor and has no leader surveys again.
  That is as safe as rebooting it, which would do the same.
- **Messages belong to a process.** Each envelope names the boot nonce of both ends. When a peer's nonce changes,
  a leader forgets its progress, and drops what it was holding for the last process.
- **An acknowledgement is judged when it is made.** It says whether its sender was proven at that moment. Judged
  when sent, one made for a deposed leader could pass as proven just after the survey had raised the term.
- **Learners are proven too**, before they are promoted. Otherwise replacing a dead voter of three makes four
  voters of which only two count, and nothing can commit the newcomer's proof.
- **One mark for a node, not for a directory.** A mark for each directory would vouch for an old one after the node
  had run on a copy. The mark names the process that wrote last, so it fits no other directory.
- **Proofs are stored with a lineage**, the nonce of the last start that the mark could not vouch for. So a mere
  restart keeps exactly the proofs and floors that there were, and any other start voids all without a write.

The `raft` crate has no voter that follows without being counted, and making it a learner would change the size
of a majority. So the leader keeps such a voter's acknowledgements from Raft, and feeds it one append at a time.

## How we know

The scenarios in `tests/old_disks.rs`, and a random run with old logs, old stores and changes of members. We broke
twelve rules of the host one at a time. The tests caught eleven. Nothing caught the survey's raising of the term:
the test for it passed for another reason, since the floor already ruled the candidate out. It was replaced by
one that fails without the rule.

The tests found two ways to get stuck. Two emptied voters that were not founders had no link to each other, and
could not survey. And a leader never again proved a learner that had dropped its replica and come back within one
process (one seed in the first 1,200).

## Proven is not caught up

A survey proves an empty disk at once, far below its floor. That is safe for elections, but `tidewater status` showed
the same flag, and so called a voter "up" that held nothing. In the simulator, with 1,490 files, it said so after
0.2 s, and the voter had caught up after 7.5 s. Emptying three voters in turn, waiting for "up" each time, lost every
file. Now a node reports a replica as proven only when its log has reached its floor and no snapshot is on its way.
`status`, `dev up` and the `admin` commands that move replicas wait for that, and for every replica that the map gives
the node. Who may vote has not changed.

## A set that loses every disk is not new

Found by reasoning, then shown in the simulator. Founding was a survey among empty logs, so three emptied voters founded their groups
again, denied their files, and fenced them when the sweep asked, after which the blocks were erased.

A marker beside the configuration would be lost with the machine. A founding command would be a step more for every cluster. But other
nodes have seen the cluster in use: a metadata node holds a log entry, and a storage node a volume. So a survey that finds only empty logs
now ends only when *every* node of the map has said that it holds nothing, or on `admin vouch --found-empty`. Silence is not such an answer,
or a primary that was rebuilt while cut off would begin again, and then have the other regions' copies erased. No set begins until every
voter of the primary has heard everyone, so a slow set does not mistake a quick one for a past (`crates/metadata/src/founding.rs`).

A power cut of all between a group's founding and its first entry left that group waiting for an operator, since other groups by then had a past. Three seeds in 100,000
found it. But its voters have stored that they lack nothing, which an emptied disk cannot say, so a majority of those now go on by themselves.

The price: a first founding needs the storage nodes and the other regions up too, and a set that is restarted before it has stored even that, while another has begun,
needs the operator's word. A cluster of one set and one region that has never stored a block has no witness, and still began again, so there is [a command](bootstrap.md) after all.

## A survey among those who know that they have lost something

An audit rolled back all three disks of the primary and left the high-water marks, which proved the rollback. The survey heard everyone, took the
best of three old logs, and served 1 file where the other region had 21. `check` found nothing, since each tree was whole.

A survey finds every committed entry only if each majority has a voter that has lost nothing. Nobody can know that, but a voter often knows
the opposite: its mark is ahead of its log, its log is gone or no longer reaches its state, or whole frames follow a
damaged one. (That last we added when flipped bits and a reboot still got past the first version: they had passed for a torn write.) So a survey now waits for an operator
while a majority of the voters know of a loss. The knowledge is stored, or a second restart would launder it, and it ends when the log has
reached its floor on the disk. A process that dies between its first write and raising the mark looks rolled back, and is not counted.

The price: two emptied voters of three used to recover from the third by themselves, and a test asked for that. They were right only if the third
happened to have everything, which that test had arranged. It now asks for the wait, and for the same recovery after one `vouch`. The simulator
never harms more than a minority before they have caught up, so it should never meet the wait.

After `vouch`, a learner may hold entries that the primary has given up. Each node's status has an outline of its logs, and a learner has
*diverged* if no voter has the entry that it applied last. The voters are asked again before that is believed, since a learner that answers later may
just be newer. Comparing indexes alone would stop working once the primary had written as much again. The voters also leap to terms that were never used,
so that a new entry cannot have the term and index of a lost one. A replica that hears from a leader now [finds out for itself](bugs/109-diverged-voter.md) as well.

## A diverged learner stands still

It used to be "only reported", and was in fact worse. It could take none of the primary's new entries, but it took the new leader's [seals](seals.md), whose
indexes it had passed. So its time moved on: `sync` succeeded, in a region that lacked the primary's newest files. A seal now comes with its term, and is
refused by a replica whose committed entries are older. The learner is then like one that is cut off. If most of its set are sound the mark leaves it behind, and it
answers no read. If not, the region shows its own tree at an old time, `sync` fails, and the alerts on lag apply.

It does not empty itself, or refuse those reads, because it may hold the last copy of writes that were confirmed.

## A log outlives its store

A voter whose store was set aside cannot use a log that starts later than its empty state. It used to clear that log at once. If that happened to a majority, putting
the stores back was of no use: all since their last flush was gone. Now the log stays until there is something else to write, and nothing is while the set waits for its operator.

## What is not covered

- A majority that is rolled back *and* rebooted knows nothing of it, nor does one whose logs are damaged only in their last write. Unless a [witness](bugs/880-witnesses-of-a-replica-set.md) in reach has more, it goes on from what it has, [in new terms](bugs/111-lost-terms-used-again.md), and whoever has more is diverged.
- If every voter of some past membership comes back with a disk from that time, and reaches no witness, they form a group of their own.
- A survey does not ask a voter that has been removed. In theory one that does not know of its removal could win
  with a forgotten vote, if its candidacy outlasted the voter's reboot and survey. No run has shown it.
- A mark that fits an old disk, on a machine that the node had left, is contradicted only by [a voter that has heard of the later one](bugs/112-old-machine-of-a-moved-voter.md).
