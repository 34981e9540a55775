# 901: directories on the way got the mode of the last

**Showed.** `mkdir -p -m 1777 /a/b/tmp` let all users write to `/a` and `/a/b`. Since 404, `put -r --replace` of a private directory to `/shared/mine` closed a new `/shared` to all others.

**Cause.** `make_dir_all` has one mode for all that it makes.

**Fix.** The commands give those above the usual mode, as coreutils do (`make_dir_and_parents`).

**Test.** `transfers::directories_on_the_way_get_the_usual_mode`.

**Cost.** None.
