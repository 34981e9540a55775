# 2540: a mapper's `clear` opens a private directory

**Found by** a tester of the clients.

**How it showed.** A directory of mode 700 with a quota came back with 755 and none.

**Cause.** `clear` removed the directory and made another.

**Fix.** It removes what is in the directory.

**Options that lost.** Copying the attributes to a new directory cannot give back an owner or a quota.

**Cost.** `restore` of the directory no longer undoes a `clear`. Each entry can be restored.

**Test.** `2540-python-mapper-clear-opens-a-private-directory.py`.
