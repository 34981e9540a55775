# 1211: a writer in a cut-off region still undid a rename that had ended with `ETIMEDOUT`

**Showed.** The case of [1111](1111-unknown-rename-undone-by-a-writer.md), with a close that began in the cut. That ended while the bytes were being stored. The close returned 0, and the moved file was under neither name (E4, P1).

**Cause.** The save looked under its name in its own region, which had not heard of the rename. Nor did the look keep a rename that was still on its way from being applied after it.

**Fix.** The look follows a write that changes nothing. Like any write, that fences the client's abandoned requests, and later lookups are no older than it.

**Test.** `1211-writer-in-a-lagging-region-undoes-a-rename.py`.

**Cost.** A round trip for a truncating save whose name is in doubt. In a cut it is refused before its bytes are stored.

**Limit.** By reading only: the fence covers the same client's requests. The rename of a mount that has crashed could still be applied after the next mount's look, until that request expires.
