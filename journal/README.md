# The journal

Why Tidewater is as it is: each problem, the options, what was measured, and the wrong guesses. A figure is of
the code as it was then, and most come from a busy machine.

[bugs/](bugs) has a page for each bug that was fixed or tried since `d27304e`: how it showed, its cause, its fix, its test and what that cost.

Commit `c15dc10` holds work on snapshots, caches, datagrams and read replicas. It failed its tests and was never reviewed, so the next commit shelved it, and its bug fixes and benchmarks were brought back. Its entries are [at the end](#the-shelved-work).

## Where we began

- [starting-design](starting-design.md): what we took on trust, from a written design, TernFS and reported figures
- [names](names.md): plain names for the crates and types, which earlier entries do not use

## Mending and clearing

- [refusing](refusing.md): why the count of open bugs did not fall, and the rule that ranks the promises
- [one-stop-upgrade](one-stop-upgrade.md): one stop, and no code for old programs
- [one-write-request](one-write-request.md): a request and a log entry, one list of conditions, explicit options, five stages
- [giving-up-an-upload](giving-up-an-upload.md): how a refused upload gives its room back
- [audit-of-the-refusals](audit-of-the-refusals.md): how each refusal is checked for its truth, and a second reading of the changed tests
- [bound-attributes](bound-attributes.md): attributes that belong to one version's bytes, with nothing of S3 in a shard
- [second-reading-after-0.3.0](second-reading-after-0.3.0.md): what the first fixes after that release broke, and the tests that they changed
- [fixed-for-0.3.0](fixed-for-0.3.0.md): each symptom that the release ends, and what the fixes cost
- [export-into-an-earlier-copy](export-into-an-earlier-copy.md): taking a directory from users who hold it open
- [sparing-history](sparing-history.md): quotas that never purge, the ways round them, and what the next release can delete

## The main job at the user's size

- [where-the-time-goes](where-the-time-goes.md): 2,000,000 calls a second on separate machines, beside the limit
- [guided-build](guided-build.md): a profile-guided build
- [held-batches](held-batches.md): the mark's poll by datagram, and reads that wait as bytes
- [flat-index](flat-index.md): busy directories with every answer encoded already
- [a-light-client](a-light-client.md): a cached route, and why a call still costs more than 12 µs
- [write-port](write-port.md): writes by datagram, and why they saved less than we guessed
- [write-gate](write-gate.md): a line for each user, and a publish's turn
- [every-call-has-a-bound](every-call-has-a-bound.md): charges for memory, users at the next node, and tiny pools in the simulator
- [writes-through-a-failover](writes-through-a-failover.md): any voter takes a write, and hedges it
- [applying-again](applying-again.md): what a replica does for a write
- [small-publishes](small-publishes.md): what one costs the storage nodes
- [waiting-for-the-disk](waiting-for-the-disk.md): rehearsing commands, and learners that apply before their sync
- [syncs-in-series](syncs-in-series.md): a ceiling for the clock, so that a seal needs no sync
- [growth-with-time](growth-with-time.md): floors for fences and directories' ids, and placing shards
- [sweeps-and-audits](sweeps-and-audits.md): background work that does not start over
- [slow-nodes](slow-nodes.md): hedged reads, deposing a voter that stutters, and probation
- [bytes-in-top](bytes-in-top.md): where bytes are counted, and for whom
- [the-byte-path](the-byte-path.md): one pass over tiles
- [tls-records](tls-records.md): sealing and opening in place
- [sharing-the-long-link](sharing-the-long-link.md): couriers that back off when the delay rises
- [herds](herds.md): many readers of a file that their region lacks
- [mount-default-speed](mount-default-speed.md): three costs of the default mount
- [mount-kernel-cache](mount-kernel-cache.md): the kernel keeps names that exist
- [mount-creates-from-afar](mount-creates-from-afar.md): waiting before the directory's lock
- [mount-wait-for-primary](mount-wait-for-primary.md): waiting out an outage
- [mount-replace](mount-replace.md): replacing a mount under its jobs
- [write-intents](write-intents.md): noting that a file is unfinished before its mount can die
- [watching-and-finding](watching-and-finding.md): a cursor that outlives promotions, and an index that only large directories pay for
- [longer-rounds](longer-rounds.md): rounds of up to 2 ms, the profile of a read, and five ideas that gained nothing
- [cold-reads](cold-reads.md): why an aged cluster took 5.5 requests a call
- [cheap-misses](cheap-misses.md): a reader of the store's tables that never waits, and a cache that had lost its policy
- [pruning-from-memory](pruning-from-memory.md): the heads of queues, a pass that fetches first, and an index that stops churning
- [stalls-that-grow](stalls-that-grow.md): why 200 ms became seconds
- [outliers](outliers.md): a node that is slow without halting
- [starved-sets](starved-sets.md): leaders that flap, and readers that are sent to full peers
- [silence](silence.md): threads for consensus and handshakes, and one timeout for clients
- [receipts](receipts.md): a crowded port keeps its packets, and tells their callers how long to wait
- [troubles-at-full-size](troubles-at-full-size.md): faults, floods and a cold start with 40,000 clients
- [a-writes-budget](a-writes-budget.md): what a write costs, cause by cause, and the untaken design with one leader
- [one-busy-shard](one-busy-shard.md): why one shard held up all moves
- [the-first-set](the-first-set.md): fewer shards beside the coordinator

## Policies and backups

- [policy-regions](policy-regions.md): who holds a record, and widening it
- [policy-labels](policy-labels.md): what a lazy label may decide, and the gains that follow what has moved away
- [policy-expiry](policy-expiry.md): a removal that no move or change of policy can be overtaken by
- [keeping-erased-blocks](keeping-erased-blocks.md): batches that only uptime ends
- [backups](backups.md): one instant of all shards, and reading it with no metadata node
- [export](export.md): one writer of local trees
- [audit-of-policies-and-backups](audit-of-policies-and-backups.md): the new rounds, and every run before the release
- [fifth-review-of-changed-tests](fifth-review-of-changed-tests.md): the tests that changed since `b0b17178`
- [sixth-review-of-changed-tests](sixth-review-of-changed-tests.md): those that changed with the work on speed and floods

## Metadata

- [multi-raft-host](multi-raft-host.md): heartbeats, elections, reads and snapshots for 258 groups in one process
- [confirming-reads](confirming-reads.md): one round for all groups, with a bare majority and no clock
- [seals](seals.md): moving the time of idle shards without log entries
- [counted-time](counted-time.md): ages that no wall clock can move, and a calendar for dates
- [no-majority](no-majority.md): when the other regions count the primary as unreachable
- [applying](applying.md): where a write waited, and running entries beside the driver
- [the-log-on-disk](the-log-on-disk.md): raft-engine against a ring of our own files, and real disks
- [failover](failover.md): what a call waits for when a leader dies under load
- [old-disks](old-disks.md): how a voter that may have forgotten something is proven before it counts
- [suspension](suspension.md): leaving one long-dead voter out of quorums, why that was safe, and what it cost. It has been removed
- [bootstrap](bootstrap.md): why a new cluster takes a command, and whose high-water mark is believed
- [catching-up](catching-up.md): seven reasons why a region stayed behind under load, and how long a log is kept
- [damaged-disks](damaged-disks.md): turning a damaged log or store into an old or empty one
- [deciding-with-all-the-facts](deciding-with-all-the-facts.md): two-phase commit in which shards report, and only the coordinator judges
- [logging-only-decisions](logging-only-decisions.md): two log rounds for a transaction, and clearing the intents that a dead leader leaves
- [directory-moves](directory-moves.md): why a directory's move need visit only the shards below it
- [versions-and-tails](versions-and-tails.md): what identifies a file across versions, and appends that cost only their own bytes
- [locks-and-claims](locks-and-claims.md): leases in a shard, which fence the saves of a holder that was paused
- [path-misses](path-misses.md): a read by an unknown path in one request, with no replica set in the middle
- [history-and-listings](history-and-listings.md): where ended versions go, and what a listing promises
- [caching-state](caching-state.md): directories cached whole, outcomes in pages, and 50 million files in little memory
- [little-memory](little-memory.md): what a capped node held, and a target that is still missed
- [fjall-or-rocksdb](fjall-or-rocksdb.md): the two stores, beyond memory and under power cuts
- [pinned-formats](pinned-formats.md): samples of every byte that is sent, logged or stored, and why none is written by hand
- [tide-mark](tide-mark.md): the time at which other regions read, recomputed and leased
- [gossip](gossip.md): the tide mark in a region of many nodes, without messages between all pairs
- [durable-mark](durable-mark.md): a high-water mark on a second device in place of suspension, with the argument
- [marks-in-other-regions](marks-in-other-regions.md): keeping a cut-off region's tide mark through a reboot, without a sync on every storage node
- [pacing-the-pass](pacing-the-pass.md): when the pass over the whole tree runs, and how it resumes
- [metadata-reserve](metadata-reserve.md): refusing growth before the metadata disks are full
- [added-fields](added-fields.md): opening an earlier release's data without rewriting it
- [unfinished-versions](unfinished-versions.md): keeping what a mount could not save
- [read-port](read-port.md): reads that run to completion, in batches
- [rounds](rounds.md): consensus, seals and the tide mark in rounds for a whole node
- [cost-of-a-write](cost-of-a-write.md): what a write costs after that, and the little that made it cheaper
- [changing-the-primary](changing-the-primary.md): moving the primary, promoting a survivor, and why the cut is consistent
- [listing-past-tombstones](listing-past-tombstones.md): listing a directory that has lost many names, and encoded pages
- [spreading-directories](spreading-directories.md): directories that are published from one name
- [snapshots](snapshots.md): pictures of a subtree, and a `check` in bounded memory
- [format-levels](format-levels.md): upgrades without a stop, and going back
- [quotas](quotas.md): sums over subtrees that move, one ledger, and whose history gives way
- [telling-slow-from-cut-off](telling-slow-from-cut-off.md): when a region may say that the primary is unreachable
- [one-thread-when-enough](one-thread-when-enough.md): fewer wake-ups, which gained a tenth at most

## Contents

- [spans-and-blocks](spans-and-blocks.md): how a file is cut, coded, named and checksummed
- [one-text-for-a-span](one-text-for-a-span.md): holding a hostile writer to one text, in every region, copy and parity block
- [packed-blocks](packed-blocks.md): a file for each block, or many in a segment with shared syncs
- [small-files](small-files.md): what publishing and copying one costs, and why the limit for entries stays
- [crowds](crowds.md): hot files, busy nodes, a budget for hedges, and slow links
- [volumes](volumes.md): placing blocks, and judging which disks are dead
- [slow-and-dead-disks](slow-and-dead-disks.md): when a reader hedges, and when a writer leaves a volume
- [chores](chores.md): a queue for each region of what to copy and to purge
- [absent-regions](absent-regions.md): freeing space while a region is away, its return, and retiring it
- [held-versions](held-versions.md): keeping a replaced version until its replacement is in two regions
- [copying](copying.md): couriers, which bring a span across a link once
- [healing](healing.md): repair, scrub and reaping, and how they yield to users
- [returning-disks](returning-disks.md): disks that come back older than they were, or in other machines
- [last-copies](last-copies.md): disks that return after they were given up, lost spans, and a `status` that tells the truth
- [shared-bytes](shared-bytes.md): a file made of other files' stored bytes, for multipart uploads
- [slices](slices.md): a patched version opens no byte that it lacks
- [relays](relays.md): one storage node passes on a quiet client's short reads and writes
- [large-registry](large-registry.md): the registry at 60,000 disks
- [racks](racks.md): placing blocks so that a rack can fail
- [small-files-in-batches](small-files-in-batches.md): copying and confirming many short spans in one call
- [seeks](seeks.md): layouts and pacing for spinning disks
- [hard-links](hard-links.md): links and copies that move no bytes

## Clients and the network

- [calls-over-tls](calls-over-tls.md): frames, pings and certificates
- [revocation](revocation.md): a list in the map, and what a node does before it listens
- [attacks](attacks.md): veiled ids, lesser credentials for storage nodes, and a share of a node for each user
- [ancestors](ancestors.md): why a directory's id opens nothing, now or in the past
- [rolling-restarts](rolling-restarts.md): when the next node may go, and what calls waited
- [threads-and-memory](threads-and-memory.md): where a call runs, on how many threads, and with which allocator
- [overload](overload.md): twice the peak, and a network that is short of packets
- [client-retries](client-retries.md): how long a client waits, and when it asks again
- [many-clients](many-clients.md): what 40,000 clients cost in connections, memory and greetings
- [forty-thousand-clients](forty-thousand-clients.md): what real machines said of our guesses, twice, and what to try next
- [file-versions-on-a-mount](file-versions-on-a-mount.md): which closes save, who sees what is unsaved, and what growing a file costs
- [real-programs](real-programs.md): unchanged programs beside a local disk, random system calls beside a model, and what they found
- [detecting-close](detecting-close.md): how the first design guessed which close was the last
- [stalled-reads](stalled-reads.md): why a mount waits, rather than say `EAGAIN` from a read
- [mount-paths](mount-paths.md): one request for each system call, and why leases lost
- [mount-speed](mount-speed.md): a mount beside CephFS, what helped, and what the kernel allows
- [mount-memory-readers](mount-memory-readers.md): why users were far slower than root, and the pool of threads that reads their paths
- [mount-inodes](mount-inodes.md): inodes, when files are replaced and the kernel may cache no name
- [python](python.md): forks, a `with` block that raises, and reads that copy once
- [private-files-and-streams](private-files-and-streams.md): when a mount saves, by two rules in place of guesses
- [failing-at-write](failing-at-write.md): telling a writer of a full cluster or a cut before its close
- [holding-an-instant](holding-an-instant.md): a walk that outlasts the retention period
- [growing-the-wire](growing-the-wire.md): additions that an older peer ignores or refuses, and the primary's epoch
- [s3-gateway](s3-gateway.md): a stateless gateway, its keys, and why it is on an older `s3s`
- [import](import.md): resuming with no state, and what becomes of an ACL
- [datagrams](datagrams.md): tickets, sealed packets and repeats
- [naming-in-the-lookup](naming-in-the-lookup.md): an open that tells a majority of its file in one request
- [home-replicas](home-replicas.md): three caches that hold different rows. Measured, and not in the product
- [client-fast-path](client-fast-path.md): what a call costs a quiet client
- [one-trip-from-afar](one-trip-from-afar.md): a create that returns before the primary answers
- [looking-at-callers](looking-at-callers.md): one look at a mount's caller for each request
- [read-ahead](read-ahead.md): fetching at most twice what is read
- [streaming-without-a-spool](streaming-without-a-spool.md): large files in bounded memory, and storing only what changed
- [disk-cache](disk-cache.md): a cache on the compute node's disk
- [mount-cache](mount-cache.md): names that the kernel may keep, with writes that are never stale
- [floods](floods.md): keeping the excess in the clients, and fair shares
- [cold-start](cold-start.md): 40,000 clients in one second, with one handshake each
- [queueing-a-flood](queueing-a-flood.md): what else was tried against floods
- [shared-mappings](shared-mappings.md): when a mapping saves, and whom it keeps out
- [whole-trees-and-earlier-times](whole-trees-and-earlier-times.md): `chmod -R`, and Python's append and `at=`

## Testing and measuring

- [simulator](simulator.md): the simulated world, its checkers, and how often they catch planted bugs
- [admitted](admitted.md): each limit that these pages admitted at `d27304e`, and whether it is a bug
- [simulator-bugs](simulator-bugs.md): what the simulator has found
- [long-faults](long-faults.md): why both harnesses missed an operator's worst day, and the accidents that they now have
- [fault-runner](fault-runner.md): checking the promises on real processes
- [bugs-on-real-processes](bugs-on-real-processes.md): what the fault runner has found
- [test-time](test-time.md): where the suite's minutes went, and how it does on two cores
- [fuzzing](fuzzing.md): hostile bytes from clients, peers and disks
- [console](console.md): a verdict in place of graphs, a token in place of a login, and hostile names
- [counting-calls](counting-calls.md): metrics that cost a call next to nothing
- [online-check](online-check.md): finding damage in a cluster while it changes
- [operating](operating.md): a `status` that gives advice, and a runbook that is a test
- [dev-cluster](dev-cluster.md): three regions on one machine
- [benchmark](benchmark.md): load that does the same work each time, and checks every answer
- [baseline](baseline.md): the first version's figures, their noise, and where its time goes
- [cost-of-the-fixes](cost-of-the-fixes.md): the crowd and a far mount, before and after the fixes since 0.2.0
- [cost-of-safety](cost-of-safety.md): what the safety fixes took from the hot paths, and where it went
- [earlier-audits](earlier-audits.md): audits and long runs up to `06cc586`
- [audit-of-the-new-rules](audit-of-the-new-rules.md): the audit after the rules for saves and reboots changed
- [figures-of-06cc586](figures-of-06cc586.md): the figures of 06cc586, with the ported benchmarks
- [review-of-changed-tests](review-of-changed-tests.md): a review of the changed tests, and the save rules in everyday use
- [the-crowd-after-datagrams](the-crowd-after-datagrams.md): 40,000 clients at 200,000 calls a second, and a collapse
- [the-crowds-stalls](the-crowds-stalls.md): why long runs missed their bounds, and what each repair gained
- [the-aged-cluster](the-aged-cluster.md): the main job with a tenth of the store in memory, before and after, and what stands in the way
- [stalls-on-a-real-disk](stalls-on-a-real-disk.md): a load that shared a core with interrupts, waits for cores, and two locks
- [where-the-crowds-time-goes](where-the-crowds-time-goes.md): a profile at full size, and what came of it
- [separate-machines](separate-machines.md): real power cuts, lost packets, and growth with the replica sets
- [second-review-of-changed-tests](second-review-of-changed-tests.md): the tests that the speed work changed
- [attacks-tried](attacks-tried.md): every attack, and what it found
- [auditing-creates-and-promotions](auditing-creates-and-promotions.md): the audit of creates from afar, caches and changes of the primary
- [third-review-of-changed-tests](third-review-of-changed-tests.md): whether each is as strict as before
- [two-tests-that-failed-under-load](two-tests-that-failed-under-load.md): their causes
- [audit-of-release-0.2.0](audit-of-release-0.2.0.md): what the audit found in links, mappings and quotas
- [strict-audit](strict-audit.md): the checks that were made strict again, and the runs since
- [testing-the-fixes](testing-the-fixes.md): what testers found in 0.2.0 and in its fixes, and the leads that are left
- [audit-of-the-fast-paths](audit-of-the-fast-paths.md): the audit of the index, the write port and early learners
- [fourth-review-of-changed-tests](fourth-review-of-changed-tests.md): the tests that those changed
- [a-test-that-raced-a-rename](a-test-that-raced-a-rename.md): why a test of rotten disks failed once
- [packages](packages.md): the Debian package, the wheel, and where the compiler is pinned
- [measurements/performance](measurements/performance.md): earlier runs on one machine
- [measurements/scaling](measurements/scaling.md): earlier runs on many

## The shelved work

Each entry of `c15dc10` begins with its verdict.

- [datagrams](shelved/datagrams.md): small reads by datagram. To be ported with changes, and kept only if it wins
- [directory-ids](shelved/directory-ids.md): a directory's id: which shard it names, and when it is forgotten. Spreading is to be ported
- [disk-cache](shelved/disk-cache.md): a cache on the compute node's disk. To be ported
- [flash-and-racks](shelved/flash-and-racks.md): flash and racks. Racks are to be ported with changes
- [full-size](shelved/full-size.md): storing 500 million files. The benchmark is ported, as `scripts/bench-size`
- [group-commit](shelved/group-commit.md): what writes cost a crowd's metadata nodes. To be ported with changes, a piece at a time under the simulator
- [large-registry](shelved/large-registry.md): a registry of 78,000 disks. To be ported with changes
- [mount-bytes](shelved/mount-bytes.md): bytes through a mount. The read-ahead is to be rebuilt
- [mount-cache](shelved/mount-cache.md): a mount that keeps names for a while. To be rebuilt
- [pending-saves](shelved/pending-saves.md): saves that outlive their descriptors. Dropped
- [quorum-reads](shelved/quorum-reads.md): a read in one round trip. Dropped
- [read-replicas](shelved/read-replicas.md): read replicas. Dropped
- [receipts](shelved/receipts.md): telling a lost file from one that was never written. Dropped
- [shedding](shelved/shedding.md): shedding, and a client with three mechanisms. The server's half is to be ported with changes
- [slow-disks](shelved/slow-disks.md): spinning disks. To be ported with changes
- [snapshots](shelved/snapshots.md): snapshots. To be ported with changes, several of them blocking
- [mount-speed](shelved/mount-speed.md): speeding up the mount without a cache. Dropped
- [other-fixes](shelved/other-fixes.md): fixes that came with the shelved work. Dropped
