# 4610: replaced versions waited for a retired region

**Found by** the auditor, by reading how a policy meets `retire-region`. No release has it.

**Showed.** A directory's policy named the north, and the north was retired. A file there then kept every version that it ever had, long after the retention period, and `status` said OK (H5). So did a scratch file that the north had once written.

**Cause.** A replaced version waits for a second copy of its replacement, unless both wanted only one region. That was counted when the version ended, and with the retired region, which never gets a copy.

**Fix.** The version stores the regions of its replacement, and they are counted when the release is considered, without the retired ones. To count them when the version ends would leave those from before the retirement waiting.

**What stays.** Such a file is in one region from then on. `sync --contents` says so, but `retire-region` does not.

**Test.** `4610-versions-wait-for-a-retired-region.py`.
