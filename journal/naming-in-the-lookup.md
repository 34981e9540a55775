# Naming an open file within its lookup

## The problem

H8 keeps an open file for a client that is stopped the moment its open returns, even if a node then dies. So the open of a file of 1 MiB or more sent a list to two nodes over TLS and waited,
and a quarter of a second later sent both an empty one. The aged tree has the user's lengths, so that was 0.7 requests for each call of the main job. Leaving the naming out, which breaks H8, saved 45 µs of 310 a call.
Under a backlog each naming was also hedged after 30 ms, and there were more namings than lookups.

## What H8 needs

When the open returns, a majority of one set must know the file. They must learn of the close, or of the client's end, or the file's room is never freed (H5). And they must store the name soon, for a restart of all of them.
Nothing says that the *client* has to tell each of them, or that the telling needs a request of its own.

| Option | Why not. All but the last were only reasoned |
|---|---|
| Name at the first read | A client that is stopped between its open and its read loses the file. It would spare only the benchmark, which does not read |
| A lease for each client, and no names: while one is silent, keep all that it could have opened | One stopped process would keep all that anybody removes |
| Tell the second node after the reply | The first can die in between |
| The same lists by datagram | Still 0.7 requests a call, and the load's cores were as full as the servers' |
| Take names back after seconds, in bulk or by expiry | A node cannot tell an idle client from a stopped one, so it would have to store every name. And a purge would find closed files open |
| An added field in `Lookup` | A trailer takes two passes to encode and to decode, and the port's answers are kept encoded |
| **A lookup that carries a note, and a node that tells its set** | Chosen |

## The design

A client has a *slot* at each set, and up to eight if its opens overlap. A note has the slot's id and a serial. It voids what the slot had, and may ask that the slot take the file that the lookup finds (`protocol/src/noted.rs`).

- **The port drafts the reply like any lookup's, and holds it** until a majority have the name (`metadata/src/open_files/port.rs`). So the rules, the index and the cold rows know nothing of notes.
- **A crowd's names leave together**, within 400 µs or behind an ask, to the peers that answered last, since a wake-up costs a peer far more than a name. A lone caller's leave at once.
- **The next lookup of any kind empties the slot.** Only if none comes within 250 ms does the client send a note by itself. Emptied slots go to the whole set, at most every 20 ms.
- **A name only waits in a queue.** If its slot still has it after 400 ms, it becomes an ordinary list, which is stored and pinned. That is when a list was stored before.
- **Only the first node has the client's connection.** The others ask for serials, as they do for an inherited list, and a hang-up counts as a later serial. The same question repairs a lost packet.
- A handler does the same over connections. Below level 3, with no free slot, or on a connection that the server has closed, the client names the file as before. So do the mount's opens, which make no lookup of their own.

## What it gains by itself

`scripts/bench-crowd --regions 1 --writes 3 --aged --scale 0.25 --retention 10 --timeout 5s` on ten cores, five of them the servers', for 20 s. One run each, without LTO, while builds filled the machine's other cores.
That made a call half again as dear as on a quiet machine, so the counts say more than the times.

| | Requests a call | µs of the servers | µs of the load | Failed | Slowest 1% of `stat`, ms |
|---|---|---|---|---|---|
| 3,000 clients, 8,000 a second: before | 1.71 | 504 | 127 | 0 | 9.1 |
| With notes | 1.14 | 484 | 97 | 0 | 10.7 |
| 13,000 clients, 13,000 a second: before | 2.17 | 331, cores full | 259 | 39,224 | 4,620 |
| With notes | 1.25 | 343, cores full | 128 | 0 | 77 |

In the last run no list was sent at all, and taking notes was 0.6% of the servers' profile. Of its further requests, 0.14 a call are notes by themselves and 0.08 are greetings, since each client made only one call a second.

## What it costs

- In a crowd an open of a long file waits up to half a millisecond for other names, and then for one trip to a peer.
- For a client that is stopped within half a second of an open, one connection now stands for its life, where two did. If something resets that connection while the node lives, the node takes the client for dead.
  That is no cost but an open bug, [6220](bugs/6220-a-reset-connection-drops-a-stopped-readers-file.md).
  If that node dies and the client is then killed, that one file keeps its room until `region_grace`, as for a machine without power.
- A lookup that is sent twice can find a short file and then a long one. If the client takes the first answer, the long file stays in the slot until the client's next open there, or its end.

## What failed

- **The ids of the port's calls to its peers began at 2^63.** A packet keeps its epoch in those bits, so no answer was recognized, and every open waited 50 ms for its handler. All the tests passed, since the handler is right too. One now times the opens.
- **Names that always waited for the next ask**, which costs no wake-up. At full size and 100,000 calls a second, the slowest 1% of `stat` took 9.5 ms and of opens 13, beyond their bound. The figures above are of that form.
- **One slot for each set, and 100 ms for a handler to reach its peers.** Under a backlog a client's opens overlap and handlers are late, so half of the old namings came back just when they did most harm: 8,100 a second of 16,800.

## Tests

`testing/simulator/tests/maintenance/open_slots.rs` stops a client as its open returns, and cuts the power of each node in turn: by datagram, over a connection, and at level 2. Others restart the whole set, kill the client, lose datagrams and count requests.
