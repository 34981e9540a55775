# 4420: a killed writer's half was saved once, when the mount lacked descriptors

**Found by** a full run of the tests at 70ec503f.

**Showed.** The script of 303 lowers a mount's limit to 512 descriptors, has another process hold hundreds of files, and then kills a writer. Once, the name no longer had the old version a second later. The script does not print what it had.

**Cause.** Not known. The script had passed in the two full runs before. We then ran it 40 times each with that build, with 4c841297 and with ec2acdd3, all at once. The fault did not show in the 99 runs that could tell; the other 21 ran out of process ids. So we do not know whether ec2acdd3 has it.

**Open, and nothing was built.** The script is unchanged but for its number, and is now allowed to fail. So its other check, that a close which returns 0 has saved, is not enforced either until this is mended.

**Test.** `4420-killed-writer-is-saved-when-mount-lacks-descriptors.py`.
