# 2770: one deep path blocked the export

**Found by** a tester of the operator's tools.

**Showed.** A path of over 4,096 bytes gave "File name too long", and the region could not rejoin with `--export`.

**Cause.** The export built each whole local path.

**Fix.** It goes down by descriptors, with `O_NOFOLLOW`. That also replaces the separate look for symbolic links, which could be raced.

**Options that lost.** Letting `--lose-files` cover what cannot be written: a full local disk would then give everything up.

**Cost.** Two system calls for each name of each path. It needs `/proc`.

**Tests.** `2770-one-deep-path-blocks-the-export.py`.
