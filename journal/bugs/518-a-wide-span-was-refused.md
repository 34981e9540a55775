# 518: a span that was cut for 10+4 was refused once only copies were open

**Showed.** `518-wide-span-is-refused-though-copies-are-open.py`: with three of sixteen nodes down, a write that was under way failed, and the same write begun anew succeeded.

**Cause.** The span had up to 40 MiB, and a block, and so a copy, at most 16 MiB.

**Fix.** A block may have 40 MiB, so every volume can take every span that a writer cuts. Cutting the span again would not do: a span's number is in the ids of its blocks, and later spans may
be stored already. That is always so for a span that a close stores anew.

**Test.** The script. The compiler checks that a full span fits in a block.

**Cost.** A frame's payload may have 41 MiB, up from 17. Only the spans that are under way at such a failure get blocks of over 4 MiB.
