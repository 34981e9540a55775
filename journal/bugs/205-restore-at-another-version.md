# 205: `restore --at` brought back another version

**Showed.** Run twice, it put back what the first run had undone. A file that had grown came back with its later lines, and for one that had been moved aside another file came.

**Cause.** It took the first version that was removed after the time, and never looked at what the name had held.

**Fix.** It looks the name up at that time, as `cat --at` does. If that very version is there it does nothing. If the version was removed it is reclaimed, and otherwise its bytes are copied. Only for a time before the retention period does it take the oldest version still kept, unless the file that is there is older.

**Test.** `205-restore-at-brings-back-another-version.py`.

**Cost.** A round trip to the primary. A name that was free at that time is now "not found".
