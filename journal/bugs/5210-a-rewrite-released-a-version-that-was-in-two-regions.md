# 5210: a rewrite of a scratch file released the version that it had replaced

**Found by** the review of b8b6e82a.

**Showed.** A scratch file was renamed over a file that was in two regions, and rewritten once. The old version was erased while its replacement was in one region.

**Cause.** A held version goes once its replacement is purged. That was safe while a replacement was purged only for two copies of the next. Under a policy the middle version goes for one.

**Fix.** The replacement's entry names the version that waits for it. When it is replaced in its turn, that version is made to wait for the new file. If it has moved meanwhile, it waits for two copies itself. [The options](../policy-labels.md#a-chain-of-replacements) say why.

**Cost.** One version is held for each move of such a file, until it is published or removed. It takes format level 3, and covers the replacements from then on.

**Test.** The regression script 5210, and `a_version_that_was_in_two_regions_outlasts_the_replacements_of_its_replacement`.
