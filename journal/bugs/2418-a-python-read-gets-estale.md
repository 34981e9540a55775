# 2418: a Python read gets `ESTALE` as a long cut heals

**Found by** the review of f470ff93.

**How it showed.** `cat_file` of a name that always had a file raised `ESTALE`.

**Cause.** The version that the region listed had been purged. That is final for an open file, but a call by path would find the next version.

**Fix.** `cat_file`, `cat`, `cat_ranges`, `get_file`, `head`, `tail`, `read_block` and `read_text` raise `EAGAIN` for it. An open file and an expired `at` still give `ESTALE`.

**Options that lost.** Opening the path again by ourselves cannot work for `get_file`, whose output may have been written in part.

**Cost.** None.

**Test.** `2418-python-read-gets-estale-as-a-long-cut-heals.py`.
