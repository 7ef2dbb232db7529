# Devito's objects arrived changed

**Found by** an independent model tester, at 90993cce.

**How it showed.** Sinc receivers with `r=2` recorded 1.21 for 6.83. A source ignored writes through a kept view of its data. A captured `f.dx.subs(...)` lost its shift, as did `u.forward`, and a `SubDomainSet` lost its bounds.

**Cause.** Functions were rebuilt from what Devito's pickle has, which lacks the radius, the indices, attributes set later, and an array that serves as the allocator. One that fills its data as it is built got a copy of the memory that was sent.

**Fix.** All of those travel, and a Function lies over the memory that was sent. The rebuilt one's indices, shape and halo are compared with the original's, and a difference is refused.

**Not taken.** Comparing each Operator's generated code, which would generate it again in every worker for every call.

**Cost.** Not measured: a few attributes for each Function.

**Test.** `tests/answers/test_devito.py`.
