# The probe of `out=` misjudged the store
- **Found by:** an independent model tester, at 9f12bb3f.
- **How it showed:** One reset made a call write with no conditions. With `conditional_put="disabled"` it raised `NotImplementedError`.
- **Cause:** The probe was tried once, and knew only `OSError`.
- **Fix:** It is tried four times, each after reads that wait out an outage, and knows both errors.
- **Cost:** Three more probes on a store that refuses conditions.
- **Test:** `tests/storage/test_object_stores.py::test_one_failed_write_is_no_sign_that_the_store_lacks_conditions`, `test_a_client_with_conditions_turned_off_stores_without_them`
