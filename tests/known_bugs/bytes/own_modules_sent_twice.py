"""With no fault, a job's compiled module reaches each node once, and leaves the caller once (B3, N1, B7, U1).

fn calls an extension module of the user's that has a 30 MB table linked in. The bytes are the kernel's counts on the
links of four nodes. Needs root and gcc. --control has a small module, and captures the table as an array.
"""

import operator
import os
import secrets
import subprocess
import sys
import sysconfig
import tempfile

import numpy as np

import treefold
from testbed import Testbed

NBYTES, NODES, is_control = 30_000_000, 4, "--control" in sys.argv
SOURCE = r"""
#include <Python.h>
__asm__(".section .rodata\ntable: .incbin \"table.bin\"\n.text");
extern const unsigned char table[] __attribute__((visibility("hidden")));
static PyObject *at(PyObject *self, PyObject *index) { return PyLong_FromLong(table[PyLong_AsLong(index)]); }
static PyMethodDef methods[] = {{"at", at, METH_O}, {0}};
static PyModuleDef module = {PyModuleDef_HEAD_INIT, "traveltimes", 0, -1, methods};
PyMODINIT_FUNC PyInit_traveltimes(void) { return PyModule_Create(&module); }
"""
table = np.random.default_rng(0).integers(0, 256, NBYTES, np.uint8)

if "--caller" in sys.argv:
    sys.path.insert(0, os.getcwd())
    import traveltimes

    model = table if is_control else table[:1].copy()
    with treefold.Cluster(sys.argv[-1].split(","), min_nodes=NODES) as cluster:
        got = cluster.map_reduce(
            lambda shot: traveltimes.at(shot) + int(model[0]), operator.add, range(64), timeout=150
        )
    sys.exit(got != int(table[:64].sum()) + 64 * int(table[0]))

os.environ["TREEFOLD_KEY"] = secrets.token_hex(32)
with tempfile.TemporaryDirectory(dir=os.getcwd()) as folder, Testbed(1 + NODES, 400) as bed:
    table[: 64 if is_control else None].tofile(f"{folder}/table.bin")
    build = ["gcc", "-shared", "-fPIC", f"-I{sysconfig.get_path('include')}", "-xc", "-", "-o", "traveltimes.so"]
    subprocess.run(build, input=SOURCE, text=True, cwd=folder, check=True)
    addresses = [f"{bed.address(host)}:7420" for host in range(1, 1 + NODES)]
    for host, address in enumerate(addresses, 1):
        options = ["--listen", address, "--workers", "1", "--memory", "2GB"]
        bed.popen(
            host,
            [sys.executable, "-m", "treefold", "node", *options],
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
    argv = [sys.executable, os.path.abspath(__file__), *sys.argv[1:], "--caller", ",".join(addresses)]
    assert bed.popen(0, argv, cwd=folder).wait(200) == 0
    sent = round(bed.bytes(0)[1] / NBYTES, 2)
    received = [round(bed.bytes(host)[0] / NBYTES, 2) for host in range(1, 1 + NODES)]
print(f"in copies of the 30 MB, the nodes got {received} and the caller sent {sent}, expected at most 1.15 each")
sys.exit(max(sent, *received) > 1.15)
