# 6002: a link that has changed nothing ends as partly done

**Open.** No fix has been tried.

**Found by** a tester of the core.

**Shows.** The source has grown since it was looked up, and then the timeout or a refusal comes. There is no link and no request under way (E8, E9).

**Cause, by reading.** `link_pausing` (`client/src/link.rs`) pauses the file's writers, and that counts as a step, after which every refusal becomes an unknown outcome.

**Fix left to try.** Count only the writes that change the tree.

**Test.** `6002-link-that-has-changed-nothing-ends-as-partly-done.py` is expected to fail.
