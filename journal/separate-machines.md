# What only separate machines can tell

1. **Does the rate grow with the replica sets?** On one machine more sets share the same cores. With a few hundred busy clients over TLS it was 62% of linear at three sets. Reads now come as datagrams, from independent clients.
2. **Do consensus in rounds, the durable mark and packed blocks outlast a real loss of power?** A kill drops no unsynced write, and the simulator's disk is our own idea of one.
3. **Do datagrams work at an MTU of 1,500, with 1% loss?** Loopback has neither.
