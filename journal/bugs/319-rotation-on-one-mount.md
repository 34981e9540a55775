# 319: rotating a log on its writers' own mount lost lines

**Showed.** `echo x >> log` beside `mv log log.1` on one mount lost lines, with no fault.

**Cause.** A rename gathered the name's drafts before it asked the cluster. An open that began its draft meanwhile stayed under the old name.

**Fix.** A rename or removal excludes the opens to write of its names, from their lookup until their draft is there (`fs/naming.rs`).

**Test.** `319-rotation-on-one-mount-loses-lines.py`.

**Cost.** An open to write waits for a rename of its name that is under way.
