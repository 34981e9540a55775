# 849: `sendfile` and mappings got zeros from a log that their process could write to

**Showed.** Several processes had one log open to append, and followed it by `sendfile`, `splice` or a private mapping while another mount appended. They got zeros in place of some of its bytes.

**Cause.** Those calls use the page cache, even of a draft. The fix of 312 set the kernel's length by storing a zero and dropping it again, and another reader could see it in between. And since the fix of 323 a draft grows
by others' appends. The kernel takes the new length before it drops its last page, which has zeros beyond the old end.

**Fix.** A grant drops the pages first, and stores the true byte. A draft remembers the least length at which the kernel has cached its last page. Before any reply shows a greater one, that page is dropped.

**Test.** `those_who_share_a_log_never_copy_zeros_in_place_of_anothers_lines`.

**Cost.** A grant that moves a draft fetches its last byte, if a descriptor of it can read. So does the first `stat` after such a copy, if the draft has grown.
