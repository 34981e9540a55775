# 108: a store that had lost its journal gave wrong listings

**Showed.** With the journal deleted, the node rejoined and listed files that had been moved or removed.

**Cause.** fjall finds its next sequence number only while it replays a journal. With none it began at zero, and new writes lost to the rows in the tables.

**Fix.** A start that finds no journal makes an empty one. The tables alone are an older store, which the numbered writes still check for holes. That keeps more than setting it aside would.

**Test.** `108-store-that-lost-its-journal-gives-wrong-listings.py`, and `writes_after_the_loss_of_the_journal_win_over_those_in_the_tables`.

**Cost.** None.
