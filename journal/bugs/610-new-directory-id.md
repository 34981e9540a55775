# 610: a release build was thought not to check a new directory's id

**Showed.** Nothing: it cannot happen while the coordinator has its state. Only the shard's second check is left to debug builds. In every build the coordinator steps past each id that a directory has
or has had (`unused_id`), and its lock on the new id makes a second `mkdir` that drew the same one look again. After the coordinator has lost state, a repeat would take the same 48 random bits.

**Fix.** None.

**Test.** `a_new_directory_never_gets_an_id_that_another_has_had_or_is_about_to_get`.

**Cost.** None.
