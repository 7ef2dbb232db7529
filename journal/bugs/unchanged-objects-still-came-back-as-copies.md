# Unchanged objects still came back as copies

**Found by** a model tester, after 873a3096.

**How it showed.** A loop's body updated copies if the objects held a masked array, or if it ran over `reversed(persisted)`. Zipped behind an older state of themselves, none of 8 shots came back as the caller's.

**Cause.** The digest of an earlier state counted what a read fills in, which the comparison of present states leaves out. `reversed` indexed each value, and so judged each anew. A worker took the first state that it met for the object, and forgot the token of any other.

**Fix.** Both comparisons share one view of masked arrays and sparse matrices. `reversed` is a loop. A copy that a persisted value brings keeps its token, so the caller decides.

**Cost.** None measured. `rows[i]` is still judged at each index, as the manual says.

**Test.** `tests/answers/test_routes.py`.
