# 116: a moved replacement did not hold the old version

**Showed.** The replacement was moved, grew and was lost, and the old version had been purged.

**Cause.** The first append noted its tail in the version that had had the same name.

**Fix.** The old version knows only its replacement's id. A tail is kept at that id's home, with a row from the id to the tail.

**Test.** `116-moved-replacement-does-not-hold-the-old-version.py`, `replacements::a_version_waits_for_what_is_appended_to_its_replacement_after_a_move`.

**Cost.** Two rows for each file that grows. A file that was moved to another shard before its first append takes a transaction for each append. With several regions, a version with an inline replacement is held for a moment too. Protocol: `FindTails`, `BeginTail`, and a veiled id shows its home.
