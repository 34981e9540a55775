# 2772: revocations did not pass between a lost region and the survivors

**Found by** a tester of the operator's tools.

**Showed.** West missed a revocation and was promoted. It served the credential 30 s after east was back. The other way round showed too: a lost region that came back in reach without a restart served a credential that the survivors had revoked.

**Cause.** A node passes on only the signed records that its map lacks, since the map takes the others everywhere. No map passes between a lost region and the survivors.

**Fix.** A metadata node tells all its records to the nodes that its map does not reach: a survivor to the lost regions, and a deposed node to all.

**Options that lost.** Asking lost regions `ListRevoked`: the serials come unsigned, and only signed ones go into the map, from which storage nodes and clients have them.

**Cost.** While a region is lost and a record exists, each metadata node tries that region's every 2 s until they have taken it.

**Tests.** `2772-survivors-never-hear-a-lost-regions-revocation.py`; `2772-lost-region-never-hears-the-survivors-revocation.py`.
