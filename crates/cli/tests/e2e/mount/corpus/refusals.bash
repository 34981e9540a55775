# What docs/semantics.md says a mount refuses. Each program must say so, and leave the file as it was.
python3 -c 'import numpy; numpy.save("a/array.npy", numpy.arange(1000))'
sqlite3 a/prices.db 'create table prices (price); insert into prices values (42)'
before=$(cat b/array.npy | md5sum)

fails 'No such device' python3 -c 'import numpy; numpy.load("a/array.npy", mmap_mode="r+")[0] = 7'
fails 'No such device' python3 -c 'import numpy; numpy.memmap("a/new.raw", mode="w+", shape=9)[0] = 7'
ln a/array.npy a/link; fails 'not permitted' cp a/prices.db a/array.npy; rm a/link
fails 'supported' fallocate --punch-hole -l 4096 a/array.npy
fails 'not supported' setfattr -n trusted.key -v value a/array.npy
fails 'Stale file' bash -c 'echo more >> /dev/stdin' < a/array.npy
[ "$(cat b/array.npy | md5sum)" = "$before" ]; absent b/link

fails 'I/O error' sqlite3 a/prices.db 'pragma journal_mode = wal; insert into prices values (43)'
[ "$(sqlite3 b/prices.db 'pragma locking_mode = exclusive; select * from prices' | tail -1)" = 42 ]
