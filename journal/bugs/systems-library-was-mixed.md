# Nodes mixed builds of a library in the system's folders
- **Found by:** the project's own reading.
- **How it showed:** Two nodes had different builds at one path under `/usr`, which `fn` loaded by `ctypes`. So it was with any that `fn` unloaded before its task ended.
- **Cause:** Only libraries outside the system's and Python's folders were compared, and only those that were still loaded.
- **Fix:** On a node that is not the caller's own, whatever the user's `ctypes` call or compiled module brings in counts as the user's. A worker looks at once after such a load.
- **Not chosen:** To compare every system library would make a node sit out for a patch to `libssl`.
- **Cost:** Nodes with other builds of what the user's library needs, such as `libgfortran`, sit out, as they do for a program's. Two reads of the memory maps for each name.
- **Left:** What cffi or compiled code loads by itself. A run confirmed that for a plug-in that is unloaded, and for a package with no version that only a child imports. No fix was tried for those (`unloaded_plug_in_is_mixed.py` and `childs_package_is_mixed.py`, in `tests/known_bugs/operators`).
- **Test:** `tests/usercode/test_rebuilt_libraries.py`, `test_so_must_one_that_fn_brings_in_from_the_systems_folders`
