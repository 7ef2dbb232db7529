# A tracer hid a hung item

**Found by.** An independent model tester at 90993cce.

**How it showed.** In 3 of 61 runs, a checkpointed job's hung last item was not moved within 120 s.

**Cause.** In 7 of 14 runs that printed it, the item's idle time began again at random. The worker's tracer wakes twice a second, and its clock ticks counted as the item's work. A first guess, that a slow first item had raised the allowance, was wrong.

**Fix.** A tracer that has nothing to time sleeps until a signal comes. Leaving unmarked orphans out of the count failed, since a checkpoint's tracer is a fork and has its worker's mark.

**Test.** `tests/nodes/test_signs_of_work.py`.

**Cost.** None.
