# 1307: importing the Python package changed fsspec for the whole process

**How it showed.** `import tidewater` replaced about 30 attributes of fsspec's classes, private ones and `__getattribute__` among them, and the first write replaced every codec.
One renamed private method would have broken the import. Each close also searched the native stack for a C++ symbol of Arrow's; a renamed symbol would have saved half files in silence.

**Cause.** A rule of ours: a `with` that raises saves nothing, and no outage looks like "not found", *through any wrapper*. fsspec's caches break both by themselves, over any file system, so the rule could be kept only by rewriting them.

**Fix.** The rule now ends at our own file, file system, transaction and mapper. `_caches.py`, `_layers.py`, `_downloads.py`, `_blocks.py`, the cached writer and the native search are gone.

| What the patches did | Now |
|---|---|
| a mapper catches up before it writes by what it reads | a subclass, from `fs.get_mapper` |
| a compressor closes its file | `fs.open` applies the codec itself |
| a download into a cache is whole or absent; a block that raised uploads nothing | our `get_file` and `put_file`, which see who calls them |
| everything else in the caches | fsspec's behaviour, stated in the guide |
| a stream of pyarrow that is collected saves nothing | it saves, as on any file system |

**The hard case** was `fsspec.open(url, "w", compression="gzip").open()`, then `close()` (209). fsspec does not tell the file system of the codec, and gzip never closes its file, so a close would succeed and save nothing.
- Saving when the file is collected cannot raise, and saves half files.
- Refusing the call also refuses the correct use, in which the request is closed.
- Registering the codecs again, even by the public call, changes them for the process.
- Chosen: `open` finds the one request that is being entered, applies its codec, and blanks the request's `compression` until the first write or close. That touches one object of the caller's, and no class.

**Tests.** `test_imports.py` compares fsspec's classes and codecs before and after use. About 37 tests of the patched caches were deleted with the patches, since they tested a rule that is withdrawn.
The tests of an outage below a cache and of pyarrow's streams now assert what does happen. The expected failure for 604 became a test of what a lost race leaves, and of the error's note.
