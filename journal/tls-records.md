# TLS records in place

## The problem

A profile of the storage nodes under small publishes had 8.3% in `memmove` and 5.1% in rustls, beside 5.9% in the cipher itself. A reader of 2 MB files had 13.7% and 3.9%, beside 13%.
By reading, a received byte was copied four times: from the kernel to our read-ahead buffer, into rustls 4 KiB at a time, into a new vector for each record, and into its frame. Each sent record was allocated too.

**The floor** is one copy by the kernel and one pass of AES-GCM at each end. A sender needs one more copy, since ring seals only in place and a block's bytes are shared.

## Options

| | Copies of a received byte, with the kernel's | Why not |
|---|---|---|
| rustls's unbuffered interface | 3 | In 0.23 it still moves each record into a vector of its own. |
| kTLS with `sendfile` | 1 | The wire would have to follow the disk's layout, and the kernel here had no such module. |
| Keys exported from TLS, and records of our own | 2 | It would no longer be TLS, and no other implementation could check it. |
| aws-lc, whose cipher uses AVX-512 | | A large C build for perhaps a third of the cipher's time. Not measured. |
| **rustls hands over its keys, and we do the records** | 2 | |
| The same, reading straight into the frame | 1 | A frame's header is in its first record, so the first read would have to be short, which costs a system call. The copy that it saves stays within the cache. |

Only the fifth was built. rustls has an interface for just this, meant for kernels. It keeps the handshake, the certificates and the key schedule. `net/src/tls/records.rs` has the rest of RFC 8446, section 5:
headers, nonces, padding, alerts and key updates. Each thread has one buffer of 276 KiB that its connections take in turn, so an idle connection holds none.

**The risk** is a record layer of our own. So its tests talk to rustls, in both roles and through key updates by either side, and change each byte of a record in turn. It refuses what no node sends: session tickets, and a key update that is cut in two.

## Measured

Shares of `perf` samples, on 8 cores of a Xeon whose other cores were compiling. Builds without LTO, one run each. The later build also has [the fused passes](the-byte-path.md), which copy nothing less.

| % of samples in `memmove` + rustls | Before | After |
|---|---|---|
| storage nodes, small publishes | 8.3 + 5.1 | 6.2 + 0.7 |
| storage nodes, `bench op write` | 9.8 + 3.0 | 7.2 + 0.0 |
| storage nodes, `bench op read` | 5.8 + 4.1 | 5.4 + 0.1 |
| client, `bench op read` | 13.7 + 3.9 | 9.2 + 0.0 |

Our own code for records took back about 1 to 3 points of that. [The byte path](the-byte-path.md#measured) has the CPU time.

**A wrong guess.** We expected three copies fewer to take off three quarters of the `memmove`. They took a third. The copies that went were within the cache, and the one that stays is the one that waits for memory.
