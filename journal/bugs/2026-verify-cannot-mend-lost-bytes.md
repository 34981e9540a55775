# 2026: `import --verify` cannot mend a copy whose bytes are lost

**Found by** the review of f470ff93.

**How it showed.** After a promotion, `--verify` exited with 75 for ever, though the source was whole.

**Cause.** An error in reading the old copy ended the run.

**Fix.** A copy that cannot be read counts as differing, and is saved anew.

**Options that lost.** Asking the storage nodes about every skipped file would make each plain run about as slow as `check`. So a plain run still goes by size and time.

**Cost.** In an outage `--verify` may copy a file that was sound.

**Test.** `import-verify-cannot-mend-a-copy-whose-bytes-are-lost.py`.
