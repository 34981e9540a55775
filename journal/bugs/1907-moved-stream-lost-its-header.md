# A moved stream lost all once it rewrote its header

**Found by** the review of f470ff93.

**How it showed.** Another mount renamed `out` while `job > out` ran. The job went back to fill in its header and exited with 0. The file lacked the header and the last part.

**Cause.** A refused save followed a move only if it appended or extended.

**Fix.** A stream's rewrite follows too. It still names the version that it comes after, so it undoes nobody's change. The model of the mount now demands this, where it expected `ESTALE`. No other design was tried, and this one costs nothing.

**Test.** `1907-moved-stream-loses-all-after-it-rewrites-its-header.py`.
