# Fuzzing

A panic ends a node, and one in a state machine ends every replica again at each start. So bytes from a
client, a peer or a disk must never cause one.

## How inputs are made

Nearly every decoder is `postcard` with a derived type, and random bytes would mostly test that library. What
can go wrong is behind it. Deriving `Arbitrary` would have put fuzzing into every type of the protocol. Instead
`Dice` is a serde deserialiser that draws any type from the input, with few names and tiny ids, so that calls
meet each other's files. Where a type is private, or only the right nonces get a message heard, a target makes
`Edit`s to genuine bytes. The crates gave two things for it: `net::frames_over` and the simulator's `Machine::tamper`.

## The runs

Ten minutes each, side by side, on a machine with about five runnable threads to a core. It started from the
corpus of about ten minutes before it. Overflow checks and debug assertions were on. Nothing failed.

| Target | What it is given | Inputs |
|---|---|---|
| `frames` | any bytes as a stream of frames; what is taken must encode to the same | 1,101,971 |
| `handshake` | damage to either side of a real TLS handshake | 253,148 |
| `tree` | requests, steps of transactions, amendments and reads, in any order; then a damaged row | 812,399 |
| `calls` | all that a client may call, at whole nodes in two regions | 4,668 |
| `replies` | damaged replies, to a client that does one of everything | 9,488 |
| `raft` | damaged envelopes; or a damaged log header, record, entry, checkpoint or key | 22,918 |
| `blocks` | any work on a disk whose blocks, epochs and identity are damaged | 230,678 |
| `config` | damaged hosts files, cluster files, node configurations and roles | 1,873,950 |

`calls`, `replies` and `raft` found a simulated cluster for each input, which is why they try so few. They deserve
hours. The files of `fjall` are not fuzzed: the tests of `consensus` and `store` flip bits in them, and tear them.

After the work on speed, those eight ran again from nothing, for about two minutes of CPU each, and nothing failed: `frames` 843,077 inputs, `handshake` 316,723,
`tree` 353,995, `calls` 1,968, `replies` 4,214, `raft` 9,553, `blocks` 80,467 and `config` 960,417. A ninth, `log`, writes a small ring, and between its starts
edits, forges, shortens, removes and copies its files. It found one thing, and then tried 31,534 more inputs.

## What was found

Reading the handlers found more than running them did. A fuzzer does not notice work that is merely huge.

| By | What | Now |
|---|---|---|
| `tree` | Sums of disks' sizes overflowed. | They saturate. |
| `raft`, given 150 inputs aimed at the disks | A checkpoint with learners and no voters made the `raft` crate panic. | Records and checkpoints that make no sense are faults. |
| `log` | A shorter copy of a segment took the place of the real one, whose entries then could not be read. | Two segments of one sequence are damage. |
| reading | A read could rely on a path of two million directories, each checked while its shard applied nothing. | At most `MAX_DEPTH`, as for writes. |
| reading | A call of 16 MiB could decode to eight million names. | A user's call has at most 2 MiB. |
| reading | A reader allocated the whole length that a file's writer claimed, which can be terabytes. | At most 1 GiB in advance. |
| reading | Spans of 4 GB could be saved, though none can exist. | Refused. |
| reading | Each decision of the coordinator wrote every waiting transaction again. | Only those that start. |
| reading | A restore with a made-up time scanned its directory's whole history, inside the state machine. | One lookup. |
| reading | Whoever could read a file knew its blocks' ids, and could write other bytes under them in a region that had not copied it yet. A read of a whole span or the scrub would notice, but not a read of some pages. | A client must show the key whose hash is in the file's id. |

## What a user with a credential to write can still do

None of this was tried. It follows from the code.

* Save a layout whose blocks were never written. It stays in the other regions' backlog until it is purged.
* Make work that grows with what they have built: a move walks all of its target's ancestors, however deep; a read of
  the past, or a restore, scans what ended in that directory since; each decision looks at every waiting transaction,
  and up to 16,384 of those may hold a layout of 1 MB each. There are no quotas.
