# Persisted values lost the objects and code that they named

**Found by** an independent model tester, at 90993cce.

**How it showed.** Stations came back as 51 copies for 3, or were lost at a second link (12,000 for 8,000). NaNs arrived as unrelated objects. A closure called Python's `sum` for numpy's.

**Cause.** A series kept only the classes and markers that `fn` captured. Other tokens were addresses that Python used again, a task forgot the tokens that its values brought, and no later call knew of the values' code.

**Fix.** Workers tell the caller every token, function and importable name in the values. The series keeps those objects, lends them to each call that reads it, and puts the code in that call's reach (`Named`). Tokens of passing objects are numbered across calls.

**Cost.** An object that a value names, with all that it holds, stays in the caller's memory as long as the series, as it would in a list of the values.

**Test.** `tests/answers/test_routes.py`.
