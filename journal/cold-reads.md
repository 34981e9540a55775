# Reads of a tree that is larger than memory

## The problem

The main job's million files fit in memory, and the user's two billion will not. Two runs had never been explained or made.

**`bench-crowd --aged` took 5.5 requests a call.** Counting them by kind showed 4.3 plain `Lookup`s for each call: clients walked every path name by name.
The fault was the benchmark's. Its preload runs transactions on the shards and not on the coordinator, so their checksums differed, and the coordinator took that for lost writes. A tree that *has been doubted* resolves no path.
With those sums cleared, a small run took 1.75 requests a call, where another had taken 5.72. So **all earlier figures of `--aged` and `bench-size` are of a cluster that resolved no paths.** Two things remain.

- A real cluster is doubted after a replica set has been restored from a backup, and stays so. A client that lacks a directory's id then makes a request for each name.
- 0.7 of the 1.75 are `NameOpenFiles`. An open of a file of 1 MiB or more [tells two nodes of it](bugs/1943-a-stopped-reader-lost-its-open-file.md), and takes that back later, over TLS. The aged tree has the user's lengths, so that is three opens in five.
  Naming a file only at its first read would spare the benchmark that, but no program that reads what it opens, and would narrow what a stopped reader keeps. It was not built.

**`--zipf 0` with a `cache` of 100 MB is a cliff.** With a million files in memory a call took the metadata nodes 31 µs, at 70,000 a second. With the small cache it took 92, at 50,000, though the kernel had every block. Three calls in four went to a handler.

## The limit

A cold row costs a search of the store's tables, a block from the kernel and its decompression: about 20 µs in the profile. The rest went to a task for each call, decoding it and finding its path again, two wake-ups for each fetch, and a system call for the reply.

## The design

A read that came in a held batch now stays at the port (`metadata/src/reads/cold.rs`). Its miss joins a batch of the fetcher's, which one thread works off, and the port steps the read again when that batch is over. A cold path does the same, and keeps its batch's confirmation by the rule of [4430](bugs/4430-a-held-read-found-its-path-after-its-confirmation.md).

- A batch is as many misses as take 400 µs, by the mean of the last ones, and at most 16. So a real disk's reads still overlap.
- A disk that takes over 2 ms, or has a queue, gets no batches. Its reads go to handlers as before, which send a crowd elsewhere. Otherwise a read that outlasted the port's 50 ms would be fetched twice.
- A lone read goes to its handler, which is woken when its row is there. The port only looks, every 0.1 to 1 ms.
- Reading the store on the port's own thread would be cheaper still, but one bad sector would then stop all of a node's reads.

## What it gains

600,000 files, `--zipf 0`, a `cache` of 60 MB, one region on six cores, 45,000 calls a second, no LTO, tmpfs. A switch was flipped each second, and these are medians of six seconds each.

| | By handlers | At the port |
|---|---|---|
| Metadata nodes, µs a call, with the writes' share | 91.8 | **74.7** |
| of which the ports | 18.6 | 26.0 |
| Calls that waited over 8 ms | 8.8% | 3.7% |

We had hoped to halve the cost, and took a fifth off it.

## What stands in the way

The port now steps a cold read twice and encodes its answer from rows, and its profile is flat: probes of the caches 2.7 µs, the codec 2.8, copies 1.6, the kernel 5.9. So one thread serves some 38,000 such reads a second before it needs a helper.
The store's part is as it was. A disk with a real latency was not measured with this.

The port has since come to [read the rows itself](cheap-misses.md), and the mean of fetch times is gone.
