# A gradient from one pass missed a change before `backward`
- **Found by:** an independent model tester, at 9f12bb3f.
- **How it showed:** 8 for 2, when a custom `backward` read a global that had been set after the call.
- **Cause:** Only two passes took a digest of the inputs.
- **Fix:** Both do.
- **Cost:** One pass hashes the inputs twice. See [the figures](../real-seeds.md).
- **Test:** `tests/answers/test_gradient_programs.py`, `test_one_pass_notices_a_change_too`
