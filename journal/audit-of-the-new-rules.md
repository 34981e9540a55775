# The audit, after the rules for saves and for reboots changed

## The problem

The audit passed only with tags that were ignored, and its judge held rules that have been withdrawn. It knew nothing of unfinished versions, durable marks, S3 or `import`.
It was changed by somebody who wrote none of the product's code, from the documents, and read that code only to explain a violation.

## Each withdrawn check, and what took its place

| It held | It holds |
|---|---|
| A program that is killed under `> f` saves nothing, in five forms of shell. | It saves exactly what it wrote, in the same five, at once if there is no fault, and by the final audit if there is one. A private writer that is killed saves nothing, and SIGPIPE is an exit. |
| A parent gets `ECANCELED` after its child was killed in an inherited file. | It does if the child opened the file too. An inherited file that only writes is a stream, and is saved at the death. One that can read is not, until its opener closes it. |
| Standard error is saved at a kill. | It is, if it was redirected. |
| A killed writer's bytes are in the spool. | They are an unfinished version, for their writer and root only. The final audit reads it again in all three regions. |
| A log's close that says `EROFS` saves nothing. | That too, but a stream's save never says `EROFS`, and lines whose close timed out must arrive. |
| A truncating save keeps no later append, and never gives `ESTALE`. | It keeps each later append, and gives `ESTALE` if and only if another wrote at an offset since its open. |
| A lock on a directory excludes between mounts. | It excludes within one. |
| A mount that cannot see a call never answers it from its region's past. | It may, but not after a `sync`, and nothing changes. |
| After a grant, a read may give `ESTALE`. | It may not. A descriptor that only reads may be refused the lock. |
| `restore DIR` brings back what an interrupted `rm -r` took, however long before. | It does if that was the command, or a mount's of under 30 s before. Otherwise it must name each thing that it leaves out, and leave out nothing that the last run took. |
| A set serves after reboots once its dead voter is suspended. Two faults that it could not survive ran only on request. | It does with `--trust-marks`, and those two run in every five seeds. Five voters serve by default while they reboot in turn. |

## Choices

- **A rollback must be one that matters.** An old disk beside two good ones proves little, since the others outvote it. So `power.py` first kills a minority, saves files on the bare majority that is left, cuts the power,
  and starts the rolled-back voter with only those that missed the files. That is a majority with no copy. It runs for the data, the mark and both.
- **A whole machine is never restored while marks are trusted**, since the documents promise nothing then. The promised case runs instead: an image made while they were trusted, and restored after that was turned off.
- **The S3 client is 30 lines of our own, not boto3.** It repeats nothing by itself, can cut a body short, and costs no process. The end-to-end tests cover real clients.
- **Two limits still count as violations**, K8 and K21. The design changes neither promise, so the judge does not excuse them.

## Where the judge was wrong

| It said | Why that was wrong |
|---|---|
| A child that is killed in an inherited `O_RDWR` file spoils it. | The child did not open the file, so it is not private to it, and an open that can read is no stream. The opener's close saves. |
| `If-Match` on a missing key must give 404. | S3 says 404 and HTTP 412. Both are true, and the documents choose neither. |
| A directory that is being imported is closed, or has its source's mode. | A filled one may also be writable by its owner. That gives nobody else anything. |
| `SQLITE_READONLY` four seconds after a fault had no cause. | The connection was opened in the fault. SQLite opens to read if it cannot open to write, and keeps that descriptor. The error is now judged by when the connection was made, and any other as before. |
| A read with `--at` had expired early. | The round did not record the time that it asked for. That was 25 s old, with a retention of 6 s. |
| `restore DIR` missed a file, twice. | That was the withdrawn rule. Both had 35 s between two runs of `rm -r`. The records do not say whether the first was a mount's, so all four pairs were tried by hand: only a mount's earlier run is left out, and `restore` names it. |

## What it found in the product

None of these needs a fault, and none loses data. Short trial runs found them, with seeds 10, 12 and 20.

| Promise | Finding | Mended by |
|---|---|---|
| G2 | A put with `If-None-Match` that races a delete is told 400 `KeyConflict`, of a name that only ever held a file. | "Mend two wrong answers around conditional S3 puts" |
| M5 | A put with `If-Match` makes a mount's truncating save fail with `ESTALE`. | the same |
| I1 | An import that is resumed opens a directory before it is filled. | "Keep a directory closed when a resumed import enters it" |

One more was found last, and was open when this was written. **In a full cluster a small file passes `write`, and fails only at `close`** (M11), which a careless program never hears.
With eight disks of 16 MiB and 3.05 MB available, files of 1, 2 and 3 MB did so. From 4 MB on `write` failed, and 300 KB were saved. The room that mounts are told is a sum over the disks, but a span needs room on each of its own.
The check writes 2 MB, ten seconds after four such files were refused, and stays as it is.

The check of M12 failed on a build from before writes waited in a cut, as it should.

## The first five seeds, which did not end

Seeds 570000 to 570004 ran side by side with nothing ignored, on a debug build of `d87713fd` with the change that fails writes early, and so before those three were mended. Disks were on tmpfs.
Builds and tests beside them took the load on 32 cores to about 770, and a stray `du` walked their mounts for ten minutes. A fault then took up to six minutes. **They were stopped after 20 minutes, with no final audit and no finale, and all exited with 3.**
Their records were judged as they stood, with the fault that was under way added.

| Seed | Shape | Calls | Faults begun | Violations |
|---|---|---|---|---|
| 570000 | plain | 28,153 | 10 | G2 twice, M5, and the two of `restore DIR` above |
| 570001 | two sets, small logs | 16,701 | 6 | G2, `writes-fail-without-one-voters-route`, `race-read` |
| 570002 | short retention | 24,301 | 13 | G2 three times, M5, `garbled`, `gateway-hangs-up-with-no-fault` |
| 570003 | two sets, short retention, small logs | 17,590 | 8 | G2, M5, I1 |
| 570004 | five voters | 21,915 | 11 | G2 twice |

- `race-read`, `garbled` and the gateway's are all from the last 1.5 s, after the signal to stop. A write that was under way then is in no record, which would explain the first two: the "garbled" file is four intact pieces. That is not proof.
- `writes-fail-without-one-voters-route` wants 15 successes in a row within two minutes, and had made eight calls, all of which succeeded. At 15 s a call that is probably the load. The limit stays.

After a power cut of everything with marks trusted, and one machine down in each region, all three regions had saved and read a file 3.1 s after the last `dev start` returned, at a load of 240. At 770 it took 24 s.
