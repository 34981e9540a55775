# `chmod -R`, `chown -R`, and Python's `a` and `at=`

An administrator who moved a team in could change owners only one numbered path at a time. Python could not append, and ignored `at=`, so it gave today's bytes to whoever asked for yesterday's.

## Whole trees

| Option | Verdict |
|---|---|
| List the tree at one instant, and change each file by its directory's id | Memory grows with the tree, and a directory that was moved out meanwhile would still be changed |
| One operation in the servers | No request may do unbounded work |
| **A level at a time, by whole paths that follow no link below the top** | Chosen. A file's write names its inode, so nothing that takes its name meanwhile is changed |

An octal mode is of little use for a tree, since files and directories need different ones, so `chmod` takes POSIX's symbolic modes. The one crate that we looked at for them is at 0.1.2, and ours is 90 lines.
Names are looked up on the caller's machine. Output still shows numbers: scripts read it, and the cluster's numbers need not be that machine's.

## Python

fsspec shares and pickles a file system by its arguments. With `at="10m ago"` the second caller would have got the first one's instant, and each worker its own. So the text becomes one instant before fsspec sees it.

An append first catches up with the primary and reads the length, since `csv` headers and byte order marks go by `tell()`. That costs another region one round trip more than `w`.

`--at` with a date far ahead waited for its whole timeout, and then blamed a node. It is now refused at once.

## Times

Single runs of a development build on 8 cores, with tmpfs. North is 100 ms from the primary.

| | Primary | North | Beside |
|---|---|---|---|
| `chmod -R`, or in the north `chown -R`, of 20,000 files | 1.0 s | 2.9 s | `put -r` of them 1.6 s |
| Appending a line | 4.0 ms | 320 ms | writing it 2.2 and 213 |
| Appending 200 MiB | 450 ms | 672 ms | writing them 343 and 603 |
| `info` through `fs.at(time)` | 0.23 ms | 0.51 ms | now 0.18 and 0.07 |
| `info(path, at=time)` | 1.1 ms | 3.6 ms | it makes a file system and asks for the calendar each time |

`test_tree.py` expected `ENOTSUP` for mode `ab`, and now expects it for `r+b`.
