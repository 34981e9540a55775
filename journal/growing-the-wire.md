# A wire that grows, and the primary's epoch

**The problem.** Any new field, call or variant raised the wire's version, and so stopped 40,000 machines. An unreadable answer counted as a lost one, so a client would have retried it until its timeout.
A map that it could not read was dropped in silence.

| Option | Verdict |
|---|---|
| Agree on a version by ALPN, freeze each release's types, and convert at the connection | A copy of some 200 types for each release, and a converter for each change. |
| Ignore bytes after the end of a message | Only the outermost struct can grow. Most growth is further in, as in each entry of a listing. It cannot say "refuse this if you do not know it". |
| A length before each struct | A byte or two and a second look at every struct of every message. |
| **The trailer of [added-fields.md](added-fields.md)** | Chosen. One mechanism for rows and messages, at about 10 ns a message. |

One bit of a field's number says whether an older peer may ignore it. That holds only for messages. A row or a log entry with any unknown field is refused, since a replica that ignored part of an entry would diverge.

**`Mutate` is both a request and a log entry.** We meant to split it into two types, which would have copied every `Op` and converted each write. But the leader already decodes a request and encodes it again for the log.
So a field can be marked `Unstored`, and only the encoder of messages writes it. Replicas apply the logged bytes, the leader too, so none of them sees it.

**Unknown errors.** A caller needs two facts of any error: whether the call may have taken effect, and whether to try again. They now travel in the header's method byte, which answers did not use.
Zero means what `Lost` means, the safe reading. An unknown variant in a reply has no such class, so it ends the call at once with an unknown outcome. That includes a new `FsError`, though it is a definite no.
`#[serde(other)]` would have kept it definite, but would also have made the stored replies lenient.

We planned an error `Unsupported` for refused calls. Postcard cannot tell an unknown variant from an invalid name, and callers would have treated it just as `Malformed`. So it is `Malformed`, with a better text.

**Known gap.** An older `tidewater admin` reads the map, drops the fields that it ignores, and sends the rest back. The registry refuses that for `primary` and `epoch`. In general it takes a logged level of the formats,
which a program compares with its own, and which must also keep a new leader from logging what an old follower cannot read. Until there is one, a release that stores anything new takes a stop.

## The epoch

Promoting a region needs every term, version and id of the new primary to outrank or differ from the old one's, though that may come back and leap to a term from its wall clock. Changing those numbers later would
be another stop, so their layout is fixed now.

- **The top 10 bits** of a term are the epoch. The largest wall clock is 9.2e15 µs, and 54 bits hold 1.8e16. Eight bits would allow only 255 moves of the primary. At epoch 0 every number is what it was.
- **A trap:** a map's version rounds its term down to a million, so a term of exactly `epoch << 54` would give a version of the epoch before. An epoch's terms therefore begin at the next million.
  A test runs every epoch with the smallest and largest clocks.
- **Calls and notices carry the epoch** in the top 10 bits of the frame's id, so the header is no longer, and no request type or log entry changes. Handlers find it in their `Context`. None acts on it yet.
- **Node ids** take the epoch in their top 10 bits. `PrimaryEpoch::id` can do the same for volumes, but the catalog still uses a volume's id as an index, which promotion must change.
