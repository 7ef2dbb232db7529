"""Expected: compiled code gives the loop's answer, or an error, if the caller has loaded another build of its library.

The node and the caller run the same Python. The node was started with solver 1 on LD_LIBRARY_PATH and the caller
with solver 2, as `module load` does. Both are on the node's disk. In the control both have solver 2. Needs root and
cc.
"""

import os
import subprocess
import sys
import sysconfig

import _site_rig as rig

rig.enter()
for version in (1, 2):
    os.makedirs(f"solver{version}")
    rig.write("solver.c", f"long solve(long x) {{ return {version} * x; }}")
    rig.sh(f"cc -shared -fPIC -Wl,-soname,libsolver.so -o solver{version}/libsolver.so solver.c")
rig.write(
    "kernel.c",
    """
    #include <Python.h>
    long solve(long);
    static PyObject *call(PyObject *self, PyObject *x) { return PyLong_FromLong(solve(PyLong_AsLong(x))); }
    static PyMethodDef methods[] = {{"solve", call, METH_O, 0}, {0}};
    static PyModuleDef module = {PyModuleDef_HEAD_INIT, "kernel", 0, -1, methods};
    PyMODINIT_FUNC PyInit_kernel(void) { return PyModule_Create(&module); }
""",
)
os.mkdir("project")
rig.sh(f"cc -shared -fPIC -I{sysconfig.get_path('include')} -o project/kernel.so kernel.c -Lsolver2 -lsolver")


def with_solver(version):
    return ["env", f"LD_LIBRARY_PATH={os.getcwd()}/solver{version}"]


node = rig.node("--listen", "127.0.0.1:0", "--workers", "2", before=with_solver(2 if rig.CONTROL else 1))
os.environ["TREEFOLD_CLUSTER"], wrong = node.address, []
for call in ("kernel.solve(item)", "ctypes.CDLL('libsolver.so').solve(item)"):
    rig.write(
        "project/caller.py",
        f"""
        import ctypes, operator, kernel, treefold
        def fn(item):
            return {call}
        try:
            print(treefold.map_reduce(fn, operator.add, range(8), timeout=60))
        except treefold.EnvironmentMismatch:
            print("refused")
    """,
    )
    got = subprocess.check_output([*with_solver(2), sys.executable, "caller.py"], cwd="project", text=True).strip()
    if got != "56" and (got != "refused" or rig.CONTROL):
        wrong.append(f"{call} summed to {got} for 56")
rig.verdict(wrong and f"with no error, {'; '.join(wrong)}")
