# A log that was moved away and back ended for good

**Found by** a tester of the clients.

**How it showed.** Another machine moved a log away just before a save, and back just after. That save and every later write gave `ESTALE`.

**Cause.** After the refusal the mount looked for the file, found it where it had been, and took that for a conflict.

**Fix.** The save is tried again if the file is there, has changed since the refusal, and would take it. That goes for any stream. Each further try needs another change of the file, so a lasting refusal cannot loop.

**Cost.** A save can go on for as long as moves keep overtaking it.

**Test.** `2739-log-that-is-moved-away-and-back-ends-for-good.py`.
