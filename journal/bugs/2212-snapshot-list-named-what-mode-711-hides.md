# 2212: `snapshot list` named what a directory of mode 711 hides

**Found by.** The review of f470ff93.

**Showed.** Any user saw the path of a source below such a directory.

**Cause.** A snapshot recorded only the directories above it that stop a search.

**Fix.** It also records those that not all may read. It is listed for those who may read them, who made it, or who own or may write its source, much as a quota is. Others who know its name can still open it, but are not told the path.

**Options that lost.** Adding those directories to `Ancestors` would need no new field, but mounts of 0.2.0 would fold them into the permissions of their top. It was not built.

**Cost.** It applies to snapshots that are made after `finalize`.

**Test.** `a_source_is_hidden_from_those_who_neither_can_list_their_way_to_it_nor_work_there`, `2212-snapshot-list-names-what-a-directory-of-mode-711-hides.py`.
