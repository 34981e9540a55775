# 1640: the audit saw mounts on TLS that were not

**Showed.** On seed 590010 a mount seemed to read over TLS for 120 s after the last fault. On most seeds some took many seconds, and mounts of different regions came back in the same instant.

**Cause.** The check was wrong. A node repeats its metrics for 200 ms, and the check read them before and after 100 quick reads. It saw a difference only if the machine stalled in between.
On a healthy cluster it failed 23 tries of 24, while 2,386 of 2,400 reads were counted as datagrams. That puts the evidence of [1540](1540-mounts-stay-on-tls.md) in doubt, though its rule was a real fault.

**Fix.** The check waits out the cache, and asks for 90 of 100 reads, not 25.

Reading the code showed two real ways to stay on TLS, both by filling a node's table of tickets for ten minutes. Clients that had gone kept theirs, and one behind a firewall took a new one every 30 s.
A ticket now ends when its holder hangs up, and a blocked client probes under the one that it has.

**Test.** `clients_that_have_hung_up_leave_their_tickets_to_others` and `reads_soon_go_by_datagram_again_after_a_blockage_and_need_no_new_ticket`.
