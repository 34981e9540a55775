# 6202: `stat` named no region for a copy while the cluster reconciled

**Found by** the audit, on seed 20, as 22 breaches of J4. It came with the fixes of the policies after 0.3.0.

**Showed.** After a reboot of all voters, `sync --contents` called a copied or linked file safe, and `stat` then said that no region holds it.

**Cause.** During a reconciliation a home takes an id that it does not know for a lost record. The client asked by the version's own id, and a copy has its bytes in a tail, with no record under that id.

**Fix.** The client asks by the first id that has a record or a tail.

**Cost.** None. The command of 0.3.0 still gets the empty answer from new servers during a reconciliation.

**Test.** `policies/6202-stat-names-no-region-for-a-copy-after-a-power-cut.py`.
