# 2707: a quota stayed exceeded if a write's leader died before the purge

**Found by.** A tester of the core.

**Showed.** A write took the room of a removed file, and its leader was killed just after the commit. Nothing was purged, and a `restore` then left 1,800 live bytes in a quota of 1,000.

**Cause.** Since 1801 the purge follows the write. The loan was only in the ledger's memory, and only the write's node would tell a successor. Here those were one node.

**Fix.** The ledger sends the other voters a notice of each loan and of its end. A successor repays what is left, before it admits any restore.

**Options that lost.** Logging the debt with the write would be certain, but needs a table, and an entry for each repayment. Refusing restores in an exceeded quota would take away what works after a limit is lowered. Neither was built.

**Cost.** Two notices to each voter for a loan. If all voters die at once, the quota stays exceeded by that one write until its user's next: [3142](3142-a-quota-stays-exceeded-if-all-voters-die.md).

**Test.** `2707-quota-stays-exceeded-if-its-leader-dies-before-the-purge.py`.
