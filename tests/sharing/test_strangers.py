"""The caller's folder lies on a disk that each machine has for itself. On the node, another account has that path."""

import os
import shutil
import subprocess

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
