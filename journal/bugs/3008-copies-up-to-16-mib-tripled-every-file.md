# 3008: `--copies-up-to 16MiB` tripled every file

**Found by** a tester of the core, from a suspicion in the review of f470ff93.

**Showed.** At 4+2, a file of 96 MiB took 290 MiB.

**Cause.** The setting was compared with each span, and a full span at 4+2 has 16 MiB.

**Fix.** For a full span, the spans before it count too.

**The option that lost.** Always coding a full span is simpler, but a file of 20 MiB would not be copies at a setting of 32 MiB, against O17.

**Cost.** A writer does not know how long its file will be. So at such a setting a longer file's first spans, up to that size, are copies too.

**Test.** `3008-copies-up-to-16-mib-triples-every-file.py`.
