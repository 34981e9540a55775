# 5006: couriers that borrowed from each other stopped all copying for good

**Found by** the review of b8b6e82a.

**Showed.** A thousand readers in the west waited for different spans, and its storage nodes stood still for a second, or were restarted in turn. Most reads never ended, and the region copied nothing any more until the nodes were restarted.

**Cause.** A reader leaves a courier that stands still, and the second courier asks the first, so that the span crosses once. It did that *with its memory taken*. The first needed memory for the same span, and its own was held by trips that waited for other nodes. "Nobody borrows from a later courier" rules out a cycle for one span only: each span has its own order.

**Fix.** Borrowing has two steps. `find_lender` has the earlier courier bring the span, by asking for one page of it, and holds nothing. Only then does the trip take memory, and `borrow_span` gets the bytes by `BorrowBlock`, which begins no trip, within 5 s. A trip that has queued also looks at the local disks again as a source, which it did not.

**Options that lost**, by reading. `BorrowBlock` alone does not do: it joins a trip that is queued for memory, and its caller asked again for ever. A time limit alone ends the deadlock, but every span that meets it crosses twice, just when the link is fullest. To delete borrowing brings back the herds of journal/herds.md.

**Cost.** One more call within the region for a span that is borrowed.

**Test.** `regions/5006-*.py`.
