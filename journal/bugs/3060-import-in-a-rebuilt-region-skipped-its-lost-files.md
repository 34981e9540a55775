# 3060: `import` in a rebuilt region skipped the files that went with it

**Found by.** A tester of the operator's tools.

**Showed.** A region was destroyed before its imported files had been copied, and was rebuilt. The same import there said "unchanged" and exited with 0, though the files could not be read.

**Cause.** A copy that had been written in the importer's own region was never tried, as if that region could not be the lost one.

**Fix.** Once the primary has changed or a region has been retired, every copy that has stored bytes is tried.

**Cost.** Such a run reads a byte in each 4 MiB of its own region's copies too.

**Left,** and since mended as [3482](3482-import-skipped-files-that-a-secondary-region-had-lost.md): a region can be lost with no change of the map.

**Test.** `3060-import-in-a-rebuilt-region-skips-its-lost-files.py`.
