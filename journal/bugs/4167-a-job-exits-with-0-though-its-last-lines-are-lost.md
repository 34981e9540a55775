# 4167: a job exits with 0 though its killed mount has lost its last lines (open)

**How it shows.** A mount is killed within two seconds of a job's last line. The job exits with 0, and its output lacks that line. [980](980-mount-killed-while-it-saves-a-log.md) left this.

**Why no fix.** The job's close fails, but an exit hears nothing from its closes, and the mount is dead. The lines could be kept only by a note in the spool for every write. That would not outlast the machine, and would double the lines of each writer that hears of the failure and writes them again.
Since [3161](3161-a-mv-elsewhere-publishes-a-cut-off-stream.md), no client can move what such an output has left.

**Two neighbours, which fail loudly.** A kill while a refused truncation is taken back loses a log's waiting lines ([1929](1929-cut-lines-came-back.md)), and that `ftruncate` fails. Unsaved bytes with no copy in the spool go after `abandon_after`, and their close fails.

**Test.** `4167-job-exits-with-0-though-its-killed-mount-lost-its-last-lines.py`, an expected failure.
