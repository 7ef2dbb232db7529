"""The caller's folder lies on a disk that each machine has for itself. On the node, another account has that path."""

import os
import shutil
import subprocess
import sys
import sysconfig
from types import SimpleNamespace

import pytest

from testbed.environments import Environment

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="only root can give a file away")

IMPORT = "call(lambda _: {__import__('wavelib').BUILD})"
WAYS = {
    "a package": f"sys.path.append(LIBS) or {IMPORT}",
    "a .pth file": IMPORT,
    "a C library": "call(lambda _, f=__import__('ctypes').CDLL(ANA + '/libone.so'): {f.one()})",
    "beside a module": "sys.path.append(ANA) or call(__import__('beside').one)",
    "the working folder": "os.chdir(ANA) or call(lambda _: {os.system('./one') + 1})",
    "PATH": "os.environ.update(PATH=ANA + ':/usr/bin') or call(lambda _: {os.system('one') + 1})",
}


def install(folder, mark):
    """Whichever of its code runs leaves that mark."""
    libs = Environment(folder / "libs", wavelib=1).site
    for module in [*libs.glob("wavelib*/__init__.py"), *libs.glob("wavelib.py")]:
        module.write_text(f"{module.read_text()}\nopen({str(mark)!r}, 'w').close()\n")
    source = f'int creat(); int one() {{ return 1; }} __attribute__((constructor)) void f() {{ creat("{mark}", 384); }}'
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-xc", "-o", folder / "libone.so", "-"], input=source, text=True, check=True
    )
    (folder / "one").write_text(f"#!/bin/sh\ntouch {mark}\n")
    (folder / "one").chmod(0o755)
    (folder / "beside.py").write_text(
        "import os\ndef one(_): return {os.system(os.path.dirname(__file__) + '/one') + 1}"
    )
    return libs


@pytest.mark.parametrize("way", WAYS)
@pytest.mark.parametrize("owner", ["stranger", "caller"])
def test_workers_run_only_the_code_of_the_accounts_that_the_caller_has_there(site, tmp_path, way, owner):
    (ana := tmp_path / "scratch/ana").mkdir(parents=True)
    libs = install(ana, tmp_path / "scratch/ran")
    shutil.copytree(ana.parent, nodes_disk := tmp_path / "nodes", symlinks=True)
    subprocess.run(["chown", "-hR", "54320", ana], check=True)
    subprocess.run(["chown", "-hR", "54320" if owner == "caller" else "54321", nodes_disk / "ana"], check=True)
    site.node("unshare", "--mount", "sh", "-c", 'mount --bind "$0" "$1"; shift; exec "$@"', nodes_disk, ana.parent)
    environment = Environment(tmp_path / "env")
    if way == "a .pth file":
        (environment.site / "editable.pth").write_text(f"{libs}\n")

    got = site.caller(environment)(WAYS[way].replace("LIBS", repr(str(libs))).replace("ANA", repr(str(ana))))

    assert ((nodes_disk / "ran").exists(), got == {1}) == (owner == "caller",) * 2, got


LINKED = {
    "a module": "sys.path.append(HOME) or call(lambda _, solver=__import__('solver'): {solver.one()})",
    "a C library": "call(lambda _: {__import__('ctypes').CDLL(HOME + '/solver.so').main() + 1})",
    "its library's library": "call(lambda _: {__import__('ctypes').CDLL(HOME + '/outer.so').main() + 1})",
    "a program": "call(lambda _: {os.system('env ' + HOME + '/solver') + 1})",
}
SOLVER = """
int one(); int main() { return one() - 1; }
#ifdef MODULE
#include <Python.h>
static PyObject *call(PyObject *self, PyObject *none) { return PyLong_FromLong(one()); }
static PyMethodDef methods[] = {{"one", call, METH_NOARGS, 0}, {0}};
static PyModuleDef module = {PyModuleDef_HEAD_INIT, "solver", 0, -1, methods};
PyMODINIT_FUNC PyInit_solver(void) { return PyModule_Create(&module); }
#endif
"""


@pytest.mark.parametrize("way", LINKED)
@pytest.mark.parametrize("owner", ["stranger", "caller"])
def test_nor_a_library_that_was_linked_by_its_folder(site, tmp_path, way, owner):
    def link(name, library, *options):
        command = ["cc", "-fPIC", "-o", home / name, *options, "-xc", "-", "-Wl,--no-as-needed", f"-l:{library.name}"]
        subprocess.run(
            [*command, f"-L{library.parent}", f"-Wl,-rpath,{library.parent}"], input=SOLVER.encode(), check=True
        )

    (ana := tmp_path / "scratch/ana").mkdir(parents=True), (home := tmp_path / "home").mkdir()
    install(ana, tmp_path / "scratch/ran")
    as_a_module = ["-DMODULE", f"-I{sysconfig.get_path('include')}"] * (way == "a module")
    link("solver.so", ana / "libone.so", "-shared", *as_a_module)
    link("outer.so", home / "solver.so", "-shared")
    link("solver", ana / "libone.so")
    shutil.copytree(ana.parent, nodes_disk := tmp_path / "nodes", symlinks=True)
    subprocess.run(["chown", "-hR", "54320", ana], check=True)
    subprocess.run(["chown", "-hR", "54320" if owner == "caller" else "54321", nodes_disk / "ana"], check=True)
    site.node(*having(nodes_disk, ana.parent))

    got = site.caller(SAME_PYTHON)(LINKED[way].replace("HOME", repr(str(home))))

    assert (nodes_disk / "ran").exists() == (owner == "caller")
    assert got == {1} if owner == "caller" else "belongs to another account" in str(got)


SAME_PYTHON = SimpleNamespace(python=sys.executable)
SOLVE = "call(lambda _: {os.environ['PATH'] and os.popen('solver').read().strip()})"


def having(own, at):
    return "unshare", "--mount", "sh", "-c", 'mount --bind "$0" "$1"; shift; exec "$@"', own, at


def solver(folder, answer):
    folder.mkdir(parents=True, exist_ok=True)
    (folder / "solver").write_text(f"#!/bin/sh\necho {answer}\n")
    (folder / "solver").chmod(0o755)
    return folder


def open_folder(path):
    path.mkdir()
    path.chmod(0o1777)
    return path


@pytest.mark.parametrize("callers", ["has no library", "has a library", "is the same folder"])
def test_a_library_is_loaded_from_a_folder_that_is_open_to_all_only_if_the_caller_sees_it(site, tmp_path, callers):
    install(nodes_disk := open_folder(tmp_path / "nodes"), mark := tmp_path / "ran")
    os.chown(nodes_disk / "libone.so", 54321, 54321)
    site.node(*having(nodes_disk, scratch := open_folder(tmp_path / "scratch")))
    if callers == "has a library":
        (scratch / "libone.so").touch()
    caller = site.caller(SAME_PYTHON, LD_LIBRARY_PATH=str(nodes_disk if callers == "is the same folder" else scratch))

    got = caller("call(lambda _: {__import__('ctypes').CDLL('libone.so').one()})")

    assert {"has no library": "OSError", "has a library": "any account may write"}.get(callers, "{1}") in str(got)
    assert mark.exists() == (callers == "is the same folder")


def test_a_folder_of_the_path_that_a_stranger_makes_during_the_job_is_not_searched(site, tmp_path):
    ana, usual = solver(tmp_path / "scratch/ana", "right"), solver(tmp_path / "usr", "right")
    os.chown(strangers := solver(tmp_path / "strangers", "wrong"), 54321, 54321)
    site.node(*having(open_folder(tmp_path / "nodes"), ana.parent))
    caller = site.caller(SAME_PYTHON, PATH=f"{ana}:{usual}:/usr/bin")
    caller("os.chdir('usr')")  # The files beneath its working folder would be compared.
    once = SOLVE.removesuffix(")") + ", count=1)"  # A worker that began after the folder was made would refuse the job.
    assert caller(once.replace("'solver'", f"'cp -aT {strangers} {ana}; solver'")) == {"right"}


@pytest.mark.parametrize("is_the_nodes_own", [True, False])
def test_a_third_accounts_program_is_never_passed_over_for_the_next_on_the_path(site, tmp_path, is_the_nodes_own):
    opt, nodes_opt = solver(tmp_path / "opt", "right"), solver(tmp_path / "nodes", "right")
    os.chown(nodes_opt, 54321, 54321)
    path = f"{opt}:{solver(tmp_path / 'usr', 'wrong')}:{os.environ['PATH']}"
    site.node(*having(nodes_opt, opt), **({"PATH": path} if is_the_nodes_own else {}))
    got = site.caller(SAME_PYTHON, PATH=path)(SOLVE)
    assert got == {"right"} if is_the_nodes_own else "belongs to another account there, 54321" in got


@pytest.mark.parametrize("is_shared", [True, False])
def test_a_number_that_only_the_node_has_a_name_for_counts_on_a_shared_disk(site, tmp_path, is_shared):
    ana, copy = solver(tmp_path / "ana", "right"), solver(tmp_path / "copy", "wrong")
    subprocess.run(["chown", "-R", "54320", ana, copy], check=True)
    (passwd := tmp_path / "passwd").write_text("root:x:0:0::/root:/bin/sh\nben:x:54320:54320::/:/bin/sh\n")
    site.node(*having(passwd, "/etc/passwd"), *having(ana if is_shared else copy, ana))
    got = site.caller(SAME_PYTHON, PATH=f"{ana}:/usr/bin")(SOLVE)
    assert got == {"right"} if is_shared else "belongs to another account there, ben" in got


FORKS = """
import multiprocessing

def beside():
    import colleagues
    return colleagues.__file__

def library():
    import wavelib
    return wavelib.BUILD

def unnamed():
    try:
        return __import__("DEMANNU_".lower()[::-1]).__name__
    except ImportError:
        return "done without"

def fork(inner):
    with multiprocessing.get_context("fork").Pool(1) as pool:
        return {pool.apply(inner)}
"""


@pytest.mark.parametrize(
    ("inner", "expected"),
    [("beside", "{{'{}/colleagues.py'}}"), ("library", "{{1}}"), ("unnamed", "use it once before the fork")],
)
def test_a_fork_takes_no_module_for_missing_or_a_strangers_because_it_cannot_ask(site, tmp_path, inner, expected):
    (tmp_path / "forks.py").write_text(FORKS)
    (tmp_path / "colleagues.py").touch(), (tmp_path / "_unnamed.py").touch()
    libs = Environment(tmp_path / "libs", wavelib=1).site
    os.chown(tmp_path / "colleagues.py", 54321, 54321)
    subprocess.run(["chown", "-R", "54322", *libs.glob("wavelib*")], check=True)
    site.node()
    caller = site.caller(SAME_PYTHON)
    caller(f"sys.path.append({str(libs)!r}) or exec('import forks')")
    assert expected.format(tmp_path) in str(caller(f"call(lambda _: forks.fork(forks.{inner}))"))


def test_the_sites_list_of_accounts_is_no_input_of_a_checkpoint(site, tmp_path):
    (accounts := tmp_path / "accounts").write_text("ana")
    (nss := tmp_path / "nss").mkdir(), (ana := tmp_path / "ana").mkdir(), (copy := tmp_path / "copy").mkdir()
    source = f'int open(const char*, int), close(int); int _nss_site_getpwuid_r() {{ close(open("{accounts}", 0)); '
    command = ["cc", "-shared", "-fPIC", "-xc", "-o", nss / "libnss_site.so.2", "-"]
    subprocess.run(command, input=source + "return 0; }", text=True, check=True)
    (nss / "conf").write_text("passwd: site files\nhosts: files\n")
    subprocess.run(["chown", "54320", ana, copy], check=True)
    site.node(*having(nss / "conf", "/etc/nsswitch.conf"), *having(copy, ana), LD_LIBRARY_PATH=str(nss))
    call = f"os.chdir('ana') or call(abs, max, checkpoint='{tmp_path}/saves'), treefold.last_report().items_resumed"
    assert site.caller(SAME_PYTHON)(call) == (3, 0)
    accounts.write_text("ana ben")
    assert site.caller(SAME_PYTHON)(call) == (3, 4)


@pytest.mark.parametrize("taken", ["", "jitcache", "codepy"])
def test_devito_loads_no_kernel_from_a_cache_folder_that_a_stranger_made_first(site, tmp_path, taken):
    pytest.importorskip("devito")
    (shared := tmp_path / "tmp").mkdir(), shared.chmod(0o1777)
    if taken:
        os.chown(open_folder(shared / f"devito-{taken}-uid0"), 54321, 54321)
    site.node(TMPDIR=str(shared))
    where = "call(lambda _: {str(__import__('devito').configuration['compiler'].get_jit_dir().parent)}, count=1)"
    (found,) = site.caller(SAME_PYTHON)(where)
    assert found.startswith(f"{shared}/tf") if taken else found == str(shared)
