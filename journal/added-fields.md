# Opening an earlier release's data

**The problem.** Up to `06cc586` a release opened one format, so any change of a row meant copying the cluster: 300 PB. Five pieces of work were about to change stored types at once.
The migration had to survive a kill, and could not rewrite 2 billion rows before serving.

The hard part is that postcard goes by position, and format 13 marks nothing. The types that change are seldom whole rows. `File` lies inside entries, history, lease grants, and the effects and
votes of transactions, in rows and in log entries alike.

| Option | Verdict |
|---|---|
| Rewrite the store at the first start | Hours before serving, and the logs would need it too. |
| Garage's way: a marker before each stored value, and a frozen copy of each old type with a function to the next | Our first plan, dropped on paper for two reasons. Many rows begin with a random id or a time in fixed bytes, so no prefix tells a marked row from an old one. And one new field in `File` would need a frozen copy of every type that contains `File`. |
| A marker after the value | A row can end in bytes that a user chose, who could then make an old row pass for a new one. |
| Try the new layout, then the old | Both can succeed, with different values. That is a wrong answer. |
| Let a struct end early, so that new fields go last | Works only for the outermost struct. |
| A self-describing encoding from now on | It still needs the marker, and makes every row longer. |
| **Keep the old layout, and put added fields in a trailer after the whole value** | Chosen. |

The trailer needs no marker, because a postcard value says where it ends and format 13 refused any bytes after that. An item is the field's number, which occurrence of the field it is, and its bytes.
So a field can be added at any depth with one attribute, and no type around it changes. At its default the field takes no bytes, and the row is exactly what format 13 wrote. That also keeps
`FileId::derived`, which hashes an encoding, the same on replicas that apply an entry before and after an upgrade.

A type that drops or converts a field keeps its old layout privately, with serde's `from` and `into`. That is Garage's function from the last version, for one type and not for all around it.

**What is left of the migration** is one rename of the file `identity`, before anything else is written. Disks needed no change. The first fields to use the trailer were the map's `primary` and `epoch`.

**The price.** Serde lets a field see only its own place, so the trailer travels in a thread-local, and a value with a trailer takes two passes. A wrapper around postcard's serializer could do it in one,
at some 60 forwarding methods on the path of every message. We did not build that. Nor can a row become shorter than its old layout: that takes a new table or variant.

Nanoseconds, plain postcard against the codec, as the least of 100 alternating rounds of 5,000, in a release build on a busy machine. The second of three runs; the third was up to 40% slower on both sides.

| Value | Bytes | Encode | Decode |
|---|---|---|---|
| `Lookup` | 50, 50 | 45, 53 | 99, 111 |
| `Mutate` | 251, 251 | 280, 293 | 544, 551 |
| one `FileStat` with an added field at its default | 56, 56 | 56, 67 | 66, 78 |
| the same with the field set | 56, 60 | 56, 194 | 65, 272 |
| 100 of them at the default | 5,501, 5,501 | 4,901, 5,024 | 5,541, 6,590 |
| 100 with the field set | 5,501, 5,901 | 4,859, 12,316 | 5,474, 18,434 |

So a message costs about 10 ns more at each end, 22 at worst, and a value with a trailer costs three to four times as much. A field that nearly every hot row sets should get a new layout instead.
We guessed that the 10 ns were calls that had not been inlined. `#[inline(always)]` changed nothing, and we took it out.

## How it is tested

- **Samples.** Every line of a released version must be among today's samples, under any name. An added field has a line of its own and changes no other. We planted a field in `uptime::Reading`: the test named it and
  the two types around it, even while it was writing new samples. Released files are never rewritten for a rename, since git's union merge would keep both names.
- **Three regions that `06cc586` wrote** (`scripts/make-sample-cluster`). A move is under way for about a millisecond, so the script uses two replica sets and pauses the second until the coordinator reports decided
  and unsettled moves: three, in the archive. No command shows a suspension, so we checked it by hand: the old binary served from that archive after a reboot without the third voter, which it does only for a suspended one.
  The test starts the archive after a reboot, without one, and after nine rounds of kills. Its 27 nodes served 2 s after the start.
- **The old binary**, by hand, refuses a migrated directory with exit code 2 and changes only the file `lock`. Its client says that the wire's version differs.

No sample shows that applying an old entry still has the same effect. Only the rule in `formats/README.md` and the entries in those archives guard that.

**Tests that changed.** The sample cluster is no longer written by the current build, which proved nothing about an upgrade. The audit's `other_format` tried the last version, which now opens, so it tries the one before.
The tracer no longer demands that a made-up value encodes to the bytes that it was read from, which a converting type cannot meet. It demands that both those bytes and its own read back to the same encoding.
