# A packed variable scaled its result

Found by an independent model tester at 90993cce. It was left as a lead: 636 was read back as -19.36 from an int16 variable of netCDF with a `scale_factor`.

**Cause.** The variable's dtype is that of its codes, but an assignment takes real numbers.

**Fix.** It is refused while it scales, with the remedy.

**Test.** `test_a_packed_netcdf_variable_is_refused_while_it_scales`, in `tests/storage/test_every_target.py`.

**Cost.** Such a program needs `set_auto_scale(False)`.
