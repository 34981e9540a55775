# 1590: a replica that had missed an outage led dates to later times

**Shows.** Audit seed 580000: 17 s after a power cut, `restore --at T` in the north exited with 0 and left a later version.

**Cause.** Cluster time stands still in an outage, so the calendar begins a new era after one. Any replica of the registry gave out its calendar, however far behind it was. In the record one of the north's had been back for 8 s.
Without the new era, T leads to a time about five seconds later, at which the name had the version that it has now. So there was nothing to do. The record does not say which replica answered; the figures fit.

**Fix.** A replica answers only if its log has passed the time that the date leads to, or if its calendar agrees with the voters' wall clocks now. Otherwise it says that it is behind, and the client asks another.
To ask the primary would have been simpler, but a region that is cut off must still read its past.

**Test.** `clocks::a_replica_that_has_missed_an_outage_dates_nothing_after_it`, in the simulator.
