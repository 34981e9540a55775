# 515, second and third causes: a repair waited for a lost read, and a disk that failed once stayed out

**Showed.** In two seeds of the simulator, volumes stayed degraded: for minutes in one, and until a restart in the other.

**Cause.** A call's 60 s began anew with each of the next 16 replies on its connection, however far apart they came. And a node tried each disk only once, at its start.

**Fix.** A call about a block also ends once its connection has been idle for 60 s in all. A node tries a disk that it has left out every 10 s, and its keeper takes up the disk when it opens.

**Test.** `a_read_that_is_never_answered_is_given_up_though_others_come_now_and_then` and `a_disk_that_fails_while_its_node_starts_serves_again_once_it_works`.

**Cost.** None. The memory that a keeper may use for mending goes by the disks that it had at its start.
