# 5306: `export` of one file replaced a device or a pipe

**Found by** the review of b8b6e82a.

**Showed.** With the null device as LOCAL, `export` and `backup get` renamed a regular file over it.

**Cause.** The name that the user gave was treated like one below LOCAL.

**Fix.** A lone LOCAL that is neither a regular file nor of its original's type is refused. A symbolic link is refused too, and not followed as by `get`: root recovers files into directories whose owners could plant one.

**Test.** `tests/regressions/export/5306-*.py`.
