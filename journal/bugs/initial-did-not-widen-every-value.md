# initial did not give every value its type
- **Found by:** independent model testers, at b040fc4 (`long_initial_list_widens_only_64_parts`, `np_add_does_not_count_python_booleans`, `initial_does_not_widen_library_values`, `masked_values_added_into_zeros_drop_items`).
- **How it showed:** counts of 1 for 300, 44 for 300 and 2 for 99.
- **Cause:** workers got only the first 64 parts of a list. Python's numbers were never widened, although a ufunc narrows them. Only numpy's rules for numpy's dtypes were known.
- **Fix:** a list is cut only if `op` joins lists. Under a ufunc, numbers take the sum's dtype. pandas and polars are asked with empty columns, and a Dataset goes variable by variable.
  A sparse matrix keeps its type beside a scalar, and a masked value loses its mask beside a plain array under `+=`, as in a loop. Sums of array subclasses are tried.
- **Cost:** a long list in `initial` travels whole.
- **Test:** `tests/usercode/test_trial_of_op.py::test_an_associative_op_gives_the_loops_value`, `test_a_librarys_values_take_the_type_that_initial_gives_them`
- **Found later:** a frame with two columns of one name raised `RecursionError` (`frames_with_a_repeated_column_cannot_be_summed`), so its columns are now taken by position. An `initial` of Python integers did not widen int64 values, which overflowed (`object_initial_does_not_widen`); it does now. Tests: `test_frames_with_two_columns_of_one_name`, `test_values_take_the_python_integers_of_initial`.
- **Found after that:** the overflow remained where one of the two was numpy's and the other pandas'. Test: `test_python_integers_of_initial_reach_across_numpy_and_pandas`. For other ops, see `int64-overflowed-beside-python-integers.md`.
