# Mappings that waited for a page stalled every write

**Found by** a tester of the fixes.

**How it showed.** With the storage down, twelve jobs that waited in a page fault made an unrelated `mkdir` take twelve seconds.

**Cause.** [The fix of 1912](1912-calls-overtook-a-mappings-save.md) waited a second for the requests of each mapped draft in turn, since those can hold its release back.

**Fix.** It waits only for drafts with unsaved changes, and for all of them at once. The wait for a save that is under way has no bound of its own: to go on would publish old bytes.

**Cost.** One second for a call, while a changed mapping of its user waits for a page.

**Test.** `2602-mappings-that-wait-for-a-page-stall-every-write-of-the-mount.py`.
