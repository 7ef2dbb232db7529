# A value followed a worker's own global generator, which `fn` left as it was
- **Found by:** an independent model tester, at b040fc4 (`global_generator_is_read_unnoticed`).
- **How it showed:** `torch.initial_seed() + shot` as a seed, and draws between `get_state` and `set_state`, gave each worker's own numbers.
- **Cause:** a draw was noticed only by a changed state at the end of a task.
- **Fix:** the state is also compared before it is set, and reading torch's seed counts as a draw. Sending the caller's state was rejected: an unseeded one differs in each run, so no checkpoint would resume.
- **Cost:** such programs raise `ImpureFunction`. A state that is only read and copied into another generator still goes unnoticed, since libraries read it to put it back.
- **Test:** `tests/answers/test_writes_are_refused.py::test_a_write_is_refused_with_its_remedy`, `test_libraries_lazy_fields_are_no_writes[torch]`
