# 1946: a small change stores whole spans

**Found by.** The review of f470ff93.

**Showed.** A change of a few bytes stores each span that it touches anew.

**Cause.** A version shares no span of which a byte was overwritten, since its key would open that byte.

**Open.** No fix has been built for it.

**Test.** `small-change-stores-whole-spans.py`.
