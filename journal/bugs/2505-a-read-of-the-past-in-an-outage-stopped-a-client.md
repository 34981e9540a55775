# 2505: one read of the recent past in an outage stopped a client's reads

**Found by** a tester of the core.

**Showed.** One of the primary's two sets was down. A client elsewhere read the other set as of a second ago, and could then read nothing on the dead set's shards.

**Cause.** That time was beyond the region's tide mark, and counted as seen. The client read the present at that time from then on, which those shards never reached.

**Fix.** Outside the primary, `Client::at_date` waits until the mark has passed the date, or says "retry".

**Options that lost.** Not counting the time as seen lets the client go back in time. Refusing at the node takes a new field, since a read of the past does not say what its client has seen.

**Left.** `Client::at` with a cluster time that another region's client has passed on is not checked.

**Cost.** One call within the region for each named date. A date within an outage cannot be read until that ends.

**Tests.** `a_read_of_a_date_in_the_outage_does_not_stop_its_clients_other_reads`; `2505-read-of-the-past-in-an-outage-stops-a-clients-reads.py`.
