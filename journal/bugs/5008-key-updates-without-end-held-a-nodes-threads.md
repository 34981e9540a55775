# 5008: key updates without end held a node's threads

**Found by** the review of b8b6e82a.

**Showed.** Four connections of a read-only user sent 61 MiB of TLS key updates, and another user's `stat` took over 3 s (X8).

**Cause.** rustls ends a connection after 32 records without data. That limit was lost when we took the records over from it. The reader went on until it had text, and since no frame came of it, no budget was charged.

**Fix.** A connection may have 32 records without data, and earns one more for each KiB of data. A count that any data resets, as in rustls, could be dodged with one byte in 32 records. The reader also lets other tasks run after 1,024 records of any kind.

**Cost.** A proxy that changes the keys of an idle connection 33 times has it closed, and the client dials again.

**Test.** `key_updates_end_the_connection_unless_data_pays_for_them`, and the script of this number.
