# 2026: `import --verify` cannot mend a copy whose bytes are lost

**Found by** the review of f470ff93.

**How it showed.** After a promotion, `--verify` exited with 75 for ever, though the source was whole.

**Cause.** An error in reading the old copy ended the run.

**Fix.** A copy that cannot be read counts as differing, and is saved anew. At first a plain run still exited with 0 over such a copy. Now it reads a byte in each 4 MiB, but only once the primary has changed or a region has been retired, and only of copies that may have been written in another region.

**Options that lost.** Asking the storage nodes about every skipped file would make each plain run about as slow as `check`.

**Cost.** In an outage a run may copy a file that was sound. Each lost copy takes a timeout to find.

**Test.** `2026-import-verify-cannot-mend-a-copy-whose-bytes-are-lost.py` and `2026-import-passes-over-a-copy-whose-bytes-are-lost.py`.
