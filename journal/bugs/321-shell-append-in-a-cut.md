# 321: a shell's append in a cut was lost

**Showed.** `echo x >> log` exited with 0 in a cut, and its line never arrived.

**Cause.** Only the close failed, and a shell closes by `dup2`, which drops the error.

**Fix.** An open with `O_APPEND` or `O_TRUNC` is refused once the cut is known. Before that, a log whose close failed in `dup2`, `exec` or an exit stays until
it is saved. A mount that may not trace its callers sees only the exit.

**Test.** `321-shell-append-in-a-cut-is-lost.py`, and `what_becomes_of_a_line_in_a_cut_depends_on_whether_its_writer_was_told`.

**Cost.** A job can no longer open its output during a cut and save it afterwards.
