# A write to an unset entry of OmegaConf's was lost

- **Found by:** a model, from a tester's lead.
- **How it showed:** `fn` set `config.best`, which was None, and the job succeeded with the caller's still None.
- **Cause:** A library's private field that was None or False may be filled by a read.
- **Fix:** A node's `_val` is listed among the fields that only the program sets.
- **Cost:** None.
- **Test:** `tests/answers/test_state_of_libraries.py`, "write to an unset entry of OmegaConf's"
