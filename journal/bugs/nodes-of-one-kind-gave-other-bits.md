# Nodes that counted as one kind gave other bits
- **Found by:** an independent model tester, at b040fc4 (`k10_nodes_of_one_kind_give_other_bits`).
- **How it showed:** 32 of 64 items had other bits through Python's `math`, and one through torch, by which node mapped them.
- **Cause:** a kind covered only numpy's and its BLAS's choice of instructions. glibc and other libraries choose for themselves.
- **Fix:** the kind has a digest of libm's results. For each such library that the job uses, it also has the variables that steer it and, unless those decide, the processor's features (`_libraries/arithmetic.py`).
  If the job turns out to use one that was not foreseen and its nodes differ in it, it raises `EnvironmentMismatch`. Models of GPU are still not told apart.
- **Cost:** nodes with different releases of glibc may be different kinds, and then do not share a job. The greeting has one more field.
- **Test:** `tests/usercode/test_kinds_of_nodes.py::test_the_bits_of_libm_and_torch_do_not_depend_on_the_node`
