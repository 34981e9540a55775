# Pinning the formats

**The problem.** We were told, by a review, that the bytes on the wire had changed four times under the version `tidewater/3`, and the log and the store once under format 9. A node
written by `b8e8725` stopped on `62114e1` with "a log entry is unreadable". Nothing compared bytes with anything. [formats/README.md](../formats/README.md) says how that is done now.

| Option | Against it |
|---|---|
| A value of each type, written by hand | Some 200 types. Nobody notices that a new variant has none. |
| `serde-reflection` | By its documents, it keeps one shape for each bare name. We have `Timed<T>`, two `Record`s and three `Command`s. We did not try it. |
| Comparing the types' source | It shows no bytes, and misses a change in a library or in a hand-written `Serialize`. |
| One list of all types, in one test | Most stored types are private to their modules. |
| **A deserializer that makes values up, and a search of the source for types that it never met** | 250 lines of our own. |

The deserializer answers whatever a type asks for, once for each variant. The real encoder must then turn that value into exactly the bytes that were answered.

**Names are in the samples, though not in the bytes.** Two fields of one type can change places and leave a made-up value's bytes as they were. With names that shows. The price is that a rename changes
the samples. So the script allows new names in a released version, if no sample's bytes change and no line has only had its words reordered. A rename that also swaps two such fields would pass.

**Rows and log entries count as wire too**, since replicas send them to each other. A change to one raises both versions.

**The sample cluster is the net under the rest.** It holds what no sample shows: fjall's files, certificates, configuration, and whatever nobody thought of pinning. It has fixed loopback addresses,
so two runs of that one test cannot share a machine at the same moment.

We had overlooked configuration. Starting a node of `62114e1` on the new code gave no word about versions, but a missing field in its file's founding map. That format was raised too.

**Not built then:** reading the format before one's own, and a rolling restart across wire versions. [added-fields.md](added-fields.md) and [growing-the-wire.md](growing-the-wire.md) came later.
