# 922: a client that was stopped or cut off for a retention period lost its open files

**Showed.** This is the most of [921](921-stopped-reader-loses-its-file.md). A mount that had had a file open for long was stopped, and the file was removed and purged. And what [616](616-read-told-no-such-file.md) left:
a client whose node had restarted heard of a shorter retention a minute late, and lost its file.

**Cause.** Only the client renewed its pins, and a pin that was not renewed had to lapse, since the client might be dead.

**Fix.** The kernel knows the difference: it closes the connections of a process that has ended, and keeps those of one that is stopped. So a client names the files that it has had open for over a quarter of a second to one metadata node
(`client/src/open_files.rs`), again when they change, when that connection breaks, and once a minute. The node keeps the list in memory, and pins the files while the client is quiet (`metadata/src/open_files.rs`).
It drops the list when the client hangs up. A connection that timed out is no such sign, so a client that is cut off keeps its files too. The reply has the version of the map, and the client fetches a newer one.

A logged pin that lasts until it is given back was considered. Each reader that is killed, or exits with a file open, would then keep that file's room for `region_grace`, against H5.

**Test.** `922-stopped-reader-keeps-its-file-until-it-is-killed.py`, and in the keeper's `open_files`: `the_open_files_of_a_client_that_is_stopped_or_cut_off_are_kept`, `a_client_whose_machine_is_gone_…`, `…_just_after_their_node_restarted`.
`open_files_cost_nothing_at_first…` now allows for the one call that names the files.

**Cost.** Wire: `NameOpenFiles`. A client sends up to four a second while its lasting files change, and nothing for a file that is open for a moment. Nothing is logged for it. A node keeps up to 64 MiB of lists, and 4 MiB for one user.
The removed files that were open on a machine which has lost its power keep their room for `region_grace`.
