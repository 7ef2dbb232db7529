# Ctrl-C at a call's end became an AttributeError

Found by an independent model tester at 90993cce. It was left as a lead, seen in one of about 180 interrupted calls.

**Cause.** Ctrl-C has a call's last steps repeated. `PackedJob.release` emptied its parts before itself, so the repeat used an empty part. We infer that this was the tester's error, whose traceback is lost.

**Fix.** It empties itself first.

**Test.** `test_ctrl_c_while_a_call_lets_go_of_its_inputs`, in `tests/storage/test_failed_calls.py`.

**Cost.** None.
