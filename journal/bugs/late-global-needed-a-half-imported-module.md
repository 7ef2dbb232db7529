# A global that an import fetched needed the module that was being imported
- **Found by:** the project's own CI, once, on Python 3.15 with six workers.
- **How it showed:** `AttributeError: partially initialized module 'plugin'`, while that module's top level fetched a global by a computed name.
- **Cause:** Workers load late globals in one order. One that had the module from an earlier call asked for its class first, so a worker that was still importing it had to load that class before its own global.
- **Fix:** If the next part brings one of the user's modules, the import gets a copy of its own of the global, and the parts load afterwards. That takes plain data. For any other value the race ends in `NotSerializable`, with the remedy.
- **Rejected on paper:** To load parts out of order: a class's attributes may lie in the skipped one, and would have the import's values. To catch up before the import: that only narrows the race.
- **Test:** `tests/usercode/test_half_imported_modules.py` forces the order.
