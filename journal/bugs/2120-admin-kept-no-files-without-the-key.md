# 2120: `admin` kept no files once the key was in a safe place

**Found by.** The review of f470ff93.

**Showed.** Without `authority.key`, `retire-region east` exited with 0 and left east as the default of `cluster.toml`.

**Cause.** A directory without the key was not taken for a deployment, and then nothing was updated or said.

**Fix.** A deployment is known by `nodes/` and `cluster.toml`. Only issuing asks for the key, and `add` does so before it changes the map.

**Cost.** None.

**Test.** `tests/regressions/commands/2120-admin-keeps-no-files-once-the-key-is-in-a-safe-place.py`.
