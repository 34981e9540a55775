# 2606: a mount never learnt that there are quotas

**Found by** a tester of the fixes to the mount. It is [2631](2631-a-new-client-missed-its-first-outlook.md), which has the cause, the fix and the tests.
