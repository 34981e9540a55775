# Export

## The problem

A [backup](../docs/running/backup.md) of the metadata needs the storage nodes. Some data must outlive those too, on another system, and `get -r` is no tool for that: it keeps no owner, time, link or attribute,
holds the whole tree in memory, and copies everything each time. `backup get` needs the same local side, with no cluster to ask.

## What was chosen

One writer of local trees, `cli/src/export/tree.rs`, takes an entry and a way to read its bytes. `export` feeds it from the walk that `du` and `find` use. The report, and the rule for what a user
who is not root may keep, are `import`'s own.

| Question | Options | Choice, and why |
|---|---|---|
| What has changed? | Size and time, as `import` and rsync have it. The version's id in an attribute of the copy. A file of state | Size and time, with `--verify`. An id would be exact, but a copy with one more attribute or file is no longer the same tree, and would carry that back in with `import` |
| | Also compare the bytes if the original's ctime is later than the copy's | Rejected. It compares two machines' clocks, and misses a directory that was swapped by a move and a change during a long run. It would look exact and not be |
| How is an entry reached? | By its path. From its directory's descriptor | By descriptor. Root writes into directories that users own, and a path can be longer than the kernel takes |
| When does a directory get its time and mode? | In a pass at the end. When the last work below it ends | The second, by the `Drop` of a shared handle. A list for the end grows with the tree. A child holds its parent, so a mode of 000 comes last |
| When is it made? | When its name is listed. When its first page comes | The second. The walk keeps up to 64 pages of names waiting at each depth, and each would hold a descriptor |
| A local file with several names has other attributes | Set them. Copy it anew | Copy it. Its other names may be outside the tree, where a user has linked another's file |
| A draft's name | A hash of the file's name, so that the next run removes it. Random | Random. Two runs at once would share a draft, and one could publish the other's half |
| A file cannot be read | End the run, as `import` does in an outage. List it and go on | Go on, with exit code 75. One lost file would otherwise keep every later one in. An outage of the metadata still ends the run |

## What it costs

An unoptimised build on a busy machine, one run each, with 20,000 files of up to 3 kB in 751 directories on ext4: `export` took 14.4 s, a second run 3.2, `get -r` 7.7 and `import` 7.8.
A listing has no extended attributes, so each file takes a lookup, also when it is unchanged. We did not find out why the first run is slower than `get -r`, which syncs each file too.
