# 2117: an interrupted `admin add` could not be run again

**Found by.** The review of f470ff93.

**Showed.** After a signal, the second run said "there is a node already", and there was no file to start that node with.

**Cause.** It changed the map first and wrote the file afterwards, and refused any name that the map had.

**Fix.** If the map has the very same node, `add` writes its file if that is missing, and succeeds. `remove` of a node that has left the map brings the files up to date and succeeds, if a credential was ever issued in that name. `add-disk` of the same disk and size, and `rejoin --export --yes` of a region that has rejoined, succeed too.

**Options that lost.** Writing the file first would leave a credential for an id that another node may get, if the change of the map then failed. It was not built.

**Cost.** None.

**Test.** `tests/regressions/commands/2117-interrupted-admin-add-cannot-be-run-again.py`. `2117-interrupted-admin-commands-cannot-be-run-again.py` kills fourteen commands later and later, by time and not by step, and runs each once more after its end. It leaves out `bootstrap`, `vouch` and `revoke`.

Killing by the clock can miss a step. So `tests/regressions/stepwise.py` reads a command's log, and kills it at its first call that changes the cluster or its first file, then at its second, and so on. `2117-commands-for-nodes-are-killed-at-each-step.py` and `2117-commands-for-regions-are-killed-at-each-step.py` do that to every command but `finalize`, which the simulator's `finalizing_is_run_again_wherever…` covers.

At first the kill raced the command, which could run on while its log was being read, and only two changes of the map in a row counted. Now each write to the log's pipe sends the command `SIGSTOP`, and every `SetMap` counts. That gives up to nine steps for a command. Every rerun succeeded.
