# Where the time goes at full size

## The question

One machine of 32 cores cannot offer 2,000,000 calls a second, since the load alone takes 30 µs a call. It also hides three things: its nodes share cores, its packets never leave the kernel, and its data is on tmpfs.
So only separate machines can say:

1. How much of the main job do several replica sets serve to 40,000 independent clients, now that reads are datagrams? The last such run, over TLS, served 400,000 a second.
2. What is full first: a thread of ours, the disks, or the network? How far is that from a bare echo on the same machines?
3. What does a leader's power cut cost at that load?

Four machines first say how many packets one of them can pass, and whether more cores pass more. That decides how few will do.
