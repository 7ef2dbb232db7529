# `imap` dropped the values before an item that was too large

**Found by.** An independent model tester at 90993cce.

**How it showed.** 2 to 11 of 40 earlier values came, and then `OutOfMemory` for item 40.

**Cause.** Each node that tried the item gave up the whole job, with the values that it held.

**Fix.** A node on which some item has fitted reports only that item. Larger nodes try it, and its error then takes its place in the order.

**Test.** `tests/memory/test_large_item_of_imap.py`.

**Cost.** A small node stays in such a job, and may try further large items in vain.
