# Clearing up by a glob failed the restart
- **Found by:** an independent model tester (`clearing_up_by_glob_fails_the_restart`).
- **How it showed:** A script removed its work files in `finally`. After Ctrl-C, the restart's glob raised `InputChanged`.
- **Cause:** [A listing that lacks outputs](script-listed-too-few-outputs.md) was refused before its purpose could show.
- **Fix:** If its line or the next four name a removal, the refusal waits until one of the listed outputs is read. A removal by name lifts it. To wait after every listing would let short counts through.
- **Cost:** `removesuffix` counted too, until a tester found it. It goes by the script's text, so a removal further off is still refused, and a count just before one is short.
- **Test:** `tests/checkpoints/test_own_writes.py::test_a_script_may_list_what_is_left_of_its_outputs_only_to_remove_it`
