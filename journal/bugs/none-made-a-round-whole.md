# A `None` made a round whole

Found by an independent model tester, at 90993cce. With `(misfit, Window)` under `treefold.add`, one stand-in of `None` ended a job with `OutOfMemory` after its whole map.

A node joined the flat partial with its absent sibling. A joined piece has no signature, so the round was whole, and single nodes had to hold the image.
That merge is now its other operand, under the wider span.

**Cost.** None: it saves a join or a task.

Test: `test_stand_ins_of_none_leave_a_round_striped`.
