# A file whose write a link had refused was saved in part

**Found by** the review of f470ff93.

**How it showed.** A link came before a program's second write, which got `EPERM`, and went before its close. The first half replaced the good version.

**Cause.** Only a refusal for room or for an outage marked a private file as incomplete.

**Fix.** Every refusal of a write, of a `copy_file_range` or of an unchecked path goes through `Draft::refuse_write`. Marking it at each site was the other way, and is how this site came to be forgotten.

**Cost.** None.

**Test.** `1908-file-whose-write-a-link-refused-is-saved-in-part.py`.
