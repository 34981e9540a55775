# 316: an append whose close was refused arrived all the same

The mechanism of this fix has gone. [Private files and streams](../private-files-and-streams.md) has the rule that holds now, and what became of the tests.

**Showed.** While another process had a log open, each refused attempt of a retrying writer was saved after the cut.

**Cause.** Appenders share a draft, and it did not know whose bytes were whose.

**Fix.** It does now (`draft/lines.rs`). A close whose caller hears of its failure takes that process's appends through that open file out of the draft. They
are kept in the spool like an unsaved file. We kept the sharing, since it keeps lines in order.

A first attempt took them out at any `close`. That lost a running job's lines, since dash closes a copy of its output for each redirection.

**Test.** `316-refused-append-arrives-twice.py`, `what_becomes_of_a_line_in_a_cut_depends_on_whether_its_writer_was_told`, and a unit test.

**Cost.** None.
