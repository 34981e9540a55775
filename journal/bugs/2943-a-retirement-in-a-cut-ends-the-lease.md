# 2943: a retirement early in a cut ends the lease for good

**Found by.** A tester of the fix of 2111.

**Showed.** East retired north within its lease, with `--timeout 5s`. The other two promoted west, and east went on confirming saves.

**Cause.** The primary counts regions by its own newest map, which no grantor need have.

**Open, and nothing was built.** It should need the lease until a remaining region has granted under the new map.

**Test.** `retirement-in-a-cut-ends-the-lease.py`.
