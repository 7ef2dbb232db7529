# Devito's objects lost attributes, a stagger's sign and a derivative's base

**Found by** an independent model tester, at 9a075dc2.

**How it showed.** `vp.bounds = (1.5, 4.5)` was dropped, so a `getattr` with a default gave 576 for 288. A field with `staggered=-x` was refused, though a ready-made Operator on it had worked. An Operator on a captured `f.dx.evaluate` raised `AttributeError`.

**Cause.** Only numbers and words travelled as attributes. Devito turns a stagger back into dimensions and leaves out the negative ones, which the comparison of indices then refused. An evaluated derivative has SymPy's pickle, which lacks its `base`.

**Fix.** Every attribute that Devito's own code does not assign travels, as the pickle's state, so it may lead back to its Function. Writes to those are refused as any other. A stagger goes as its numbers, and a derivative with its keywords.

**Cost.** A Function with an attribute that cannot be pickled is now refused.

**Test.** `tests/answers/test_devito.py`.
