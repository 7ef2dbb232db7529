# A set of numbers has another order in a worker

- **Found by:** an independent model tester, at b040fc4 (`set_of_numbers_changes_its_order`).
- **How it showed:** A sum of floats over each set differed from `serial_map_reduce` for 15 of 100 items. It is the same on every layout.
- **Cause:** A set's order follows its table's size and the history of its collisions and removals. A pickle has only the members.
- **Fix:** None. We tried five ways to refill a set, keeping any that gave the caller's order. For 1,000 sets of 40 integers that worked for 887, against 397 for pickle, and for 334 of those from which members had been removed. The rest need the table's dead slots, which only CPython's private layout gives. To refuse a set whose order changes would refuse most programs that hold one, and nearly all of those do not depend on it.
- **Cost:** The manual says to sort first.
- **Test:** None.

**Later.** What was open here is [mended, refused or a condition](../what-pickles-lose.md#each-fault), and its script has gone.
