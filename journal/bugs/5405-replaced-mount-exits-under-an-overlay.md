# 5405: the replaced mount exited under an overlay

**Found by** the review of b8b6e82a.

**How it showed.** A job in an overlay got `ENOTCONN` for every file of its lower layer.

**Cause.** The old mount searched `/proc` for its users, and an overlay's private copy of a mount shows nowhere there.

**Fix.** The old mount is unmounted, and exits when the kernel ends its connection. The search is left only for a message.

**Cost.** None.

**Test.** `5405-replaced-mount-exits-under-an-overlay.py`.
