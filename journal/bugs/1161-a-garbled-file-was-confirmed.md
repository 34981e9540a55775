# 1161: a file that was garbled on its way was confirmed, and could never be read

**Showed.** In the audit's `garble-calls`, seeds 560001 and 560011: `check` found a short file that failed its checksum in all three regions. Such a save can replace a good version.

**Cause.** Storage nodes check the blocks that they are sent. Nobody checked the bytes of a short file, which come in the save itself, nor a layout's checksum against those of its spans.

**Fix.** The metadata node that hears the save checks both, and refuses it as malformed (`metadata/layouts.rs`). Checksums are now combined by our own few lines, so that the longest layout does not hold a server up.

**Test.** `a_file_that_was_garbled_on_its_way_is_not_saved`.

**Cost.** A CRC32C of each short file, and a step for each span of a user's file. It was not timed. No layout changes.

**What it does not do.** TLS catches what the network changes, so this takes a fault in the memory of one end. Such a fault can as well change a name, or bytes that have no checksum yet.
A host or an admin is trusted with its layouts, as before.
