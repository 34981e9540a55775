# 4016: `import` narrowed a copy before it saved the new one

**Found by** the audit, on seed 868621 (I1).

**Showed.** A run that was to replace a changed file timed out. The old version stayed, with a mode that no source ever had: 640 became 600, and 4755 became 700.

**Cause.** To close the old version in the history ([3201](3201-import-leaves-a-replaced-copys-past-open.md)), the run changed its mode first, and saved afterwards.

**Fix.** The run changes no mode. The save is the next version of the old copy, also when the owner or group changes, and a file's present permissions close its past. A hard link has no next version, so the save supersedes it, which makes the new file its heir.
A name that is to become a link is replaced by a rename, which leaves no heir. If its old copy has readers whom the source shuts out, the run first saves a whole copy there that shares the first name's bytes. Every state in between has one source's bytes with that source's attributes.

**Options that lost.** To close only when the owner changes would still have failed the audit, which changes owners. A field in the save that narrows the replaced row of history was designed and not built: it needed a new effect, and a second set of permissions for each old version.

**Wrong guess.** We took a next version with another owner for a leak, since a restore gives the present owner. But the leader refuses a restore that would open a version which was closed to the user, and the script checks that.

**What remains.** Root's restore of such a version gives it the present owner, as after any `chown`. A further name that is only in the cluster keeps its mode, as any file does that the source no longer has.
A copy whose bytes are skipped gets each changed extended attribute in a step of its own, so a run that stops can leave some of them to the next.

**Test.** `4016-import-narrows-a-copy-that-it-then-does-not-replace.py`.
