# 903: a `put` that was told no left the rest to chance

**Showed.** `put a b c /dir/` where `a` existed saved the short `b` and silently dropped the long `c`. `put -r --replace` of a link onto a directory left a file `.link-...` behind.

**Cause.** The first no dropped the saves under way, which might also take effect after the command had ended. A link was made under another name, and then moved.

**Fix.** `put` reports a file's no and goes on, as `get`, `mv` and `cp` do. After any other error it lets the saves under way end, and an unknown outcome among them decides the exit code. A link replaces in one write.

**Test.** `transfers::put_goes_on_past_a_file_that_is_refused_and_leaves_nothing_else`.

**Cost.** A `put` that fails can take as long as the uploads that it has begun.
