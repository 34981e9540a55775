# 2801: a restored directory lost its quota

**Found by.** The review of f470ff93, as a lead.

**Showed.** After root's `rm -r` of a directory with a quota, `restore` brought it back with none, and exited with 0.

**Cause.** The limits were dropped with the directory.

**Fix.** They stay beside the removed directory. The write that makes the new one its heir sets them, so its owner's restore has them too.

**Options that lost.** Having the client set the quota works only for root. It was not built.

**Cost.** It applies to directories that are removed after `finalize`. The quota begins when the directory is complete, and the old directory's history does not count against it.

**Test.** `2801-restored-directory-loses-its-quota.py`. `restores_in_quotas::a_directory_comes_back_with_its_quota`.
