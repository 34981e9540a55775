# 2102: the holder of a lost region's lock wrote on after a rejoin

**Found by.** The review of f470ff93.

**Showed.** While a mount in west held the lock, its old holder in the rejoined east overwrote what west had saved under it.

**Cause.** A guard took `LeaseLost` before the end of its term for a release, and lifted itself. That term was dated by the lost clock, which had run on while the survivors' stood.

**Fix.** A term counts only in the [era](2101-a-path-from-a-lost-history-was-used.md) in which it was asked for. In a later one, a guarded write first renews the lease, and `LeaseLost` means lost.

**Options that lost.** Failing every lock at a leap is simpler, but a reboot of most voters is a leap too, and loses nothing. It was not built.

**Cost.** One more renewal for each lock after a leap.

**Test.** `a_lock_from_a_lost_history_guards_no_write`, and `tests/regressions/regions/2102-holder-of-a-lost-regions-lock-writes-on-after-a-rejoin.py`.
