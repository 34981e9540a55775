# 4167: a job exited with 0 though its killed mount had lost its last lines

**Found by** the work on [980](980-mount-killed-while-it-saves-a-log.md).

**How it showed.** A mount was killed within two seconds of a job's last line. The job exited with 0, and its output lacked that line.

**Cause.** The lines were only in memory, and an exit hears nothing from its closes.

**Fix.** A write at a stream's end is in the spool, with its note, before it returns: see [write-intents](../write-intents.md). We had thought that this would be useless, since it does not outlast the machine. But a job does not exit with 0 then.

**Cost.** A line of a log takes longer, by the numbers on that page. A stream's writes wait for a spool that hangs. A writer that hears of the mount's death and repeats its lines has them twice. [6140](6140-fast-job-exits-with-0-though-its-killed-mount-lost-its-end.md) is what is left.

**Test.** `4167-job-exits-with-0-though-its-killed-mount-lost-its-last-lines.py`, which waits for the next mount's save.
