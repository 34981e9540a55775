# 1821: a node that returned brought back the blocks of purged files

**Found by.** The review of f470ff93.

**Showed.** `df` went to 0, the node returned, and 14 to 30 MiB were in use again for a day.

**Cause.** A young file without a record may still be open, so its strays are handed back. The home could not tell it from a purged one.

**Fix.** From format level 1, the purge of a file under a day old leaves a fence. A disk asks for such fences before it hands a stray back, and then erases it by the usual path.

**Options that lost.** The disk could fence any file whose span the whole site lacks. That would also fail a writer who goes by an old list of disks. It was not built.

**Cost.** One row of metadata for 30 days, for each file that is purged within a day of its birth. With the default retention only early purges are.

**Test.** `1821-node-that-returns-brings-back-the-blocks-of-purged-files.py`.

**It came back.** The script held for the author of the fix, and then failed in three of four runs on the merged code, with 7 to 15 MiB. By reading, the empty disk is given places again as soon as it returns. Where one is its old place, its blocks there are no strays any more, and only the sweep looks at them, which spared young files. So the sweep and the scrub now ask for the fences of young files too. That costs one more call for each 128 of them.
