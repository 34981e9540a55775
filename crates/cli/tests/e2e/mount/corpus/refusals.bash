# What docs/using/semantics.md says a mount refuses. Each program must say so, and leave the file as it was.
python3 -c 'import numpy; numpy.save("a/array.npy", numpy.arange(1000))'
before=$(cat b/array.npy | md5sum)

ln a/array.npy a/link; echo other > a/other; fails 'not permitted' cp a/other a/array.npy
fails 'not permitted' python3 -c 'import numpy; numpy.load("a/array.npy", mmap_mode="r+")[0] = 7'
rm a/link
fails 'supported' fallocate --punch-hole -l 4096 a/array.npy
fails 'not supported' setfattr -n trusted.key -v value a/array.npy
fails 'Stale file' bash -c 'echo more >> /dev/stdin' < a/array.npy
[ "$(cat b/array.npy | md5sum)" = "$before" ]; absent b/link
