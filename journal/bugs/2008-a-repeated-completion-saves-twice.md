# 2008: a repeated completion saves twice

**Found by** the review of f470ff93.

**How it showed.** Of two overlapping completions of one upload both saved, or one got 412 for the upload's own object.

**Cause.** Each looked for the object once, and then saved with no condition.

**Fix.** A completion reads the key, looks for its object there and in the key's history, and saves only if the key is unchanged. Before it reports a refusal it looks again.

**Options that lost.** Moving a joined file out of the upload would be one step, but a move does not keep the permissions and lock of the file that it replaces.

**Cost.** A few more reads. A completion onto a key that never rests got 503, until [2662](2662-a-completion-onto-a-busy-key-starves.md) was mended. If a gateway dies between the save and the end of the upload, and the object is then renamed or purged, a repeat saves it again.

**Test.** `2008-s3-repeated-completion-saves-twice.py`.
