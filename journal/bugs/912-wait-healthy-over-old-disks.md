# 912: `admin wait-healthy` returned while a region's rolled-back disks lacked files

**Showed.** All storage disks of a region came back from older copies. The command returned as soon as they agreed with each other, while the files were still being fetched.

**Cause.** It waited only for degraded volumes. A volume whose disks all went back is not degraded but suspect.

**Fix.** It also waits for suspect volumes, and for lost spans that another region may yet give back. So that this is not long, an audit that leaves nothing wrong is no longer followed by a rest of nine times its length.

**Test.** `912-wait-healthy-returns-before-a-region-is-refilled.py`.

**Cost.** A region that has lost more than 4,096 spans for good keeps suspect volumes, so the command does not succeed until those files are purged.
It says so. Nothing records whether the spans that are not listed could be fetched, so success would be a guess.
