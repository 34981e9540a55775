# 818: `status` said OK just after `retire-region --lose-files`

**Showed.** `operations::retiring_a_region` failed in most runs on a busy machine: `status` said OK, and `check` then reported the file that had been given up.

**Cause.** A file counts as lost when the next attempt to copy it finds it nowhere, which is some seconds after the retirement.

**Fix.** The command waits until each region that stays has found that out, or until the copy is overdue, which `status` also shows.

**Test.** The runbook now runs `status` once, without polling, right after the command.

**Cost.** The command takes some seconds longer, and a minute if a region cannot tell.
