# The trial of `op` refused sympy's sums and shapely's unions
- **Found by:** an independent model tester.
- **How it showed:** Both got `NotAssociative`.
- **Cause:** Values were compared by their pickles, in which shared parts and the order of vertices follow the grouping.
- **Fix:** The trial compares a sum's coefficients, and a shape's area, length, bounds and centre.
- **Cost:** Two shapes that agree in those count as equal.
- **Test:** `tests/answers/test_precision.py`
