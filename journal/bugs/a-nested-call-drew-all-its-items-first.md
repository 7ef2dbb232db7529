# A nested call drew all its items first
- **Found by:** an independent model tester, in the first fix for nested sums' gradients (20deadbc).
- **How it showed:** -3.04 for 1.05, with no error and no `backward`, if a generator and the inner `fn` shared a seeded stream.
- **Cause:** A call that can be differentiated reads its items to the end, so as to map them again. That now held for a call inside `fn` too, which had been a plain loop.
- **Fix:** A nested call notes each item as it maps it. If the noted items give another sum, `backward` raises `InputChanged`.
- **Cost:** Such a call holds all its items, and digests the model that it captures: 1.4 s for 0.56 in one run with 64 MB.
- **Test:** `tests/answers/test_gradient_programs.py::test_a_nested_call_draws_each_item_just_before_it_maps_it`
