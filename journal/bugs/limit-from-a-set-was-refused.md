# A model's limit from a set, or from the clock, was refused

- **Found by:** an independent model tester (`models_limit_from_a_set_is_refused`).
- **How it showed:** `NotSerializable` for a module's model with `pattern="|".join(a_set)` or `le=datetime.now()`, and for attrs' `in_(KINDS)` after `KINDS.append`.
- **Cause:** [Limits are compared](class-kept-the-imports-field-details.md) as text with those of a worker's import, which has another hash seed and time.
- **Fix:** A pattern's alternatives are sorted. A time with microseconds that lies within the process's life counts as the import's. The list that attrs keeps only for its messages is left out.
- **Cost:** `now()` is each import's own, so a value between the two times is judged by the worker's, as before limits were compared. A limit computed from the time is still refused, since ignoring it would hide a changed offset.
- **Test:** `tests/answers/test_modules_classes.py`, "limits that differ by order or time".
