# A script's msgspec Struct class failed with a bare error
- **Found by:** an independent model tester.
- **How it showed:** `TypeError: Struct types cannot define __slots__`, from a worker.
- **Cause:** Its metaclass builds the layout from the class's body, which does not travel.
- **Fix:** The call raises `NotSerializable`, and says to define it in a module.
- **Cost:** None.
- **Test:** `tests/answers/test_classes_by_value.py`
