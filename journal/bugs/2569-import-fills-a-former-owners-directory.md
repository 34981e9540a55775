# 2569: import fills a former owner's directory

**Found by** a tester of the operator's tools.

**How it showed.** A directory of mode 700 had changed hands in the source. During the next run its former owner could read the new files.

**Cause.** Mode 700 was taken to mean that a run had closed it, whoever owned it.

**Fix.** It counts as closed only if it is the importer's, or its new owner's.

**Options that lost.** Always setting the owner first would hand over a directory that another part has just made.

**Cost.** None.

**Test.** `2569-import-fills-a-private-directory-that-is-still-its-old-owners.py`.
