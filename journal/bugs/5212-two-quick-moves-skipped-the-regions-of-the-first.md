# 5212: two quick moves skipped the regions of the first

**Found by** the review of b8b6e82a.

**Showed.** A tree passed through `/pub`, where a snapshot was taken of it. A deep file was never copied. A file that was replaced in that moment lost its old version to one copy.

**Cause.** A label says what is wanted now. It skips states, and never reaches what has left.

**Fix.** A label that gains regions carries a [gain](../policy-labels.md), which also goes to what the directory's history shows to have left. A release reads the policies above the directory.

**Cost.** A file that is made or removed while a gain is on its way may get a spare copy. It takes format level 3.

**Test.** The regression script 5212, `what_leaves_a_published_tree_before_the_label_arrives_gets_its_regions`, and the model test, whose lower bound is now every place that a file has had.
