# 1044: a stray `SIGUSR1` made the guard fail a living mount's requests

**Showed.** Without `fusectl`, after `kill -USR1` of the guard. Reads gave `ENOTCONN`.

**Cause.** Since [975](975-killed-mount-on-an-old-kernel.md) the guard hears of the mount's death by that signal, and did not ask who had sent it. It also took a failed `poll` for the death.

**Fix.** It acts only on a signal in the mount's name, or when the pipe breaks.

The guard that has `fusectl` is a shell, and had the same bug: [1093](1093-stray-signal-to-the-shell-guard.md).

**Test.** `1044-stray-signal-makes-the-guard-fail-a-living-mount.py`.

**Cost.** None.
