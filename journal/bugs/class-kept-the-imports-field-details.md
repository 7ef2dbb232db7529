# A class kept the field details of a worker's import
- **Found by:** an independent model tester.
- **How it showed:** A limit came from a file that was edited after the caller's import. pydantic's `Field(le=LIMIT)` gave 9 for 4, and a dataclass's `metadata` 60 for 30.
- **Cause:** Neither travelled, nor was compared.
- **Fix:** A dataclass's plain defaults and metadata travel. The limits of pydantic and attrs are built into validators, so they are compared, and a difference raises `NotSerializable`.
- **Cost:** A limit that differs at every import, other than [by order or as `now()`](limit-from-a-set-was-refused.md), is refused. A model's `model_config` and aliases are not compared.
- **Test:** `tests/answers/test_modules_classes.py`
