# The trial of op took gross differences for rounding
- **Found by:** an independent model tester, at b040fc4 (`sum_of_squares_of_small_numbers_passes_the_trial`, `running_mean_of_times_passes_the_trial`).
- **How it showed:** the manual's own `acc + x * x` on values near 1e-6 gave 9.3e-11 for 9.9e-08, and `(a + b) / 2` on Unix times was 8 hours off.
- **Cause:** rounding was a fixed 1e-5 of the largest operand.
- **Fix:** a difference under that limit, and over 64 last places of the result, is now measured. Both groupings run again with every operand of every step nudged by a few last places, and the difference may be 16 times what that moves the result.
  Nudging only the leaves would miss the rounding of integers' means. A result that no nudge moves is rounded more coarsely, as by `round`, and keeps the old limit.
- **Cost:** up to six more runs of a trial, only after such a difference. An `op` that rounds only one operand to a shorter float is refused.
- **Test:** `tests/usercode/test_trial_of_op.py`
