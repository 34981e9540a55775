# 1151: a restored directory had lost its extended attributes

**Showed.** `rm -r` and `restore` exited with 0. The files had their attributes, and the directories had none.

**Cause.** A directory is made anew, and was given only its owner and mode.

**Fix.** It gets the attributes too, before the step that marks it as finished.

**Test.** `restored_directories::directories_come_back_with_their_extended_attributes`.

**Cost.** One write for each attribute of a directory.
