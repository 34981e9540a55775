# 6043: a restored replica set forgot what a retirement had copied out

**Found by** a tester of the operator's tools.

**Showed.** `stat` named no region for a sound file, and `lost-files` listed it.

**Cause.** A retirement widens only records. The pass tells a home what the entries say, which was the retired region alone.

**Fix.** If any region has been retired, the pass copies out again.

**Test.** The regression script 6043.
