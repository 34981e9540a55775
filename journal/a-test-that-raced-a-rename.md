# A test that raced a rename

`two_rotten_disks_are_survived_and_three_are_an_error` failed once, at 428a98c2. It lists a running storage node's files and then garbles each, and one of them had gone in between. The panic did not name it.

A block that vanished would be a loss, so we traced a node's renames and removals through the same steps. It removed no block. The only file with contents that it renamed after the `put` had returned was `scrubbed.part`, 0.15 s later, which is when the test lists.
That this was the file is an inference from that one trace.

The listing now leaves out that one name. Every block is garbled as before, and one that vanishes still fails the test.
A second reader found the four tests that use it as strict, and noted that a block's own `.part` file could vanish in the same way if a late write overlapped the listing.
