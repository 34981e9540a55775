# 3360: `import` skipped the files that went with a rebuilt region which was not the primary

**Found by** a tester of the operator's tools.

**Showed.** West was destroyed before its imported files had been copied, and was rebuilt. The same import said "unchanged" and exited with 0.

**Cause and fix.** Those of [3482](3482-import-skipped-files-that-a-secondary-region-had-lost.md), which was found by reading at the same time.

**Test.** `3360-import-after-a-rebuilt-secondary-skips-its-lost-files.py`.
