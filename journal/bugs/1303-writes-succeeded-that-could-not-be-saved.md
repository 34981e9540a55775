# 1303: writes succeeded that could not be saved

**Showed.** In a full cluster or a cut, DuckDB's `COPY` returned its row count and left no file. So did C++ streams and polars.

**Cause.** Writes go to the spool, and only the close asked the cluster. Those programs ignore its error.

**Fix.** [Nodes post an outlook](../failing-at-write.md), and a write fails, or waits, by that.

**Test.** Three in `e2e/mount/faults.rs`. `a_file_that_does_not_fit_fails_at_close` became `…_at_a_write_and_at_close`, which asks for both errors.

**Cost.** One short frame on each new connection of a client. A healthy write sends nothing.
