# 3126: a late copy of `drain` or `--cancel` undid the other

**Found by.** A tester of the operator's tools, by reading.

**Showed.** In the simulator, a copy of a cancellation that arrived after the next drain put the disk back into service. A node that is paused while it forwards the call can deliver such a copy, long after the command has tried another and ended.

**Cause.** The call had nothing by which a repeat could be known.

**Fix.** The command first gets a ticket from the registry's leader: its term, and how many drains it has logged. The leader refuses a call whose ticket is out of date, and only a command that still runs gets another.

**Options that lost.** A request id would need stored outcomes in the registry, and so would wait for `finalize`. It was not built.

**Cost.** One more call. A command of 0.2.0 sends no ticket, and is served as before.

**Test.** `a_late_copy_of_a_cancellation_ends_no_later_drain`.
