# 1160: a frame with a garbled length passed for a slow transfer

**Showed.** In the audit, seed 560001. `garble-calls` enlarged the length of a frame inside TLS, and `put --timeout 1s` was still running after 450 s (P6c).

**Cause.** A call about a block does not time out while its bytes move. The receiver of a long frame reported it as moving after any read, however small.
So the pings behind an enlarged frame were taken for its rest, and each earned a sign of life. At 100 bytes a second, the longest frame takes five days. Pongs did the same behind an enlarged reply.

TLS catches what the network changes, so it takes a flipped bit in a header before encryption or after decryption. A server that reads a call and never answers cannot do it: its first pong shows that the call has been read.

**Fix.** A long frame gives a sign of life only after another 4 KiB. The link then falls silent and hangs up, as if its server had gone. With one length enlarged, `put --timeout 1s` ends in 1.7 s, where it was still running after 75 s. No layout changes.

**Test.** `pings_and_pongs_do_not_pass_for_the_rest_of_an_enlarged_frame`, and for the other side `a_long_frame_may_take_minutes_at_twenty_kilobytes_a_second`. The audit reports `garbled-call-hangs` if it has to kill a command.

**Cost.** None measured: TLS hands a long frame over in records of 16 KiB. In the test's rig, the slowest link that carries a long frame is the same before and after, 17 to 22 kB a second.

**What remains.** A bulk connection bears silence for 15 s while its server answers on another, so a call there ends that much later.
Other calls on the connection also fill the frame. While they bring over 2 KiB a second, it counts as moving until it is full.
