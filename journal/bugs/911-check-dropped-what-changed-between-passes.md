# 911: `check` passed a rotten block whose disk had missed one pass

**Showed.** In the simulator, a node with a damaged block did not answer at the start of `check --contents`, and `check` found nothing. `retire-region` relies on the same answer.

**Cause.** Only what both passes find is a problem. The first found the block silent and the second damaged, and those were compared as different problems.

**Fix.** A block that is wrong in both passes is reported, with what the second found.

**Test.** `check_reports_a_rotten_block_whose_disk_missed_its_first_pass`.

**Cost.** None.
