"""State that no rule can see: `setup=` repeats it, `verify=` finds it, and another build of a package sits out."""

import base64
import contextlib
import hashlib
import json
import secrets
import site
import venv

import pytest
from program_tables import Program, run_script, standing_node, table

import treefold

# libc's `opterr` is a harmless variable inside compiled code. It starts as 1.
HIDDEN = """
import ctypes
def gain():
    return ctypes.c_int.in_dll(ctypes.CDLL(None), "opterr")
def set_gain(value):
    gain().value = value
def with_gain(run, value, **options):
    set_gain(value)
    try:
        return run(lambda i: np.full(SIZE, gain().value * (1.0 + i)), operator.add, range(COUNT), **options)
    finally:
        set_gain(1)
"""

REPEATED = {
    "setup": "with_gain(run, 5, setup=lambda: set_gain(5))",
    "setup and verify": "with_gain(run, 6, setup=lambda: set_gain(6), verify=3)",
    "another setup for each job": "[with_gain(run, k, setup=functools.partial(set_gain, k)) for k in (7, 8, 7)]",
    "verify more than there are": "run(lambda i: np.full(SIZE, i), operator.add, range(COUNT), verify=100)",
    "verify an iterator": "run(lambda i: [i], operator.add, iter(range(COUNT)), verify=2)",
    "verify nan": "run(lambda i: np.full(SIZE, np.nan), operator.add, range(COUNT), verify=2)",
}

FROM_A_FOLDER = {"direct_url.json": json.dumps({"url": "file:///src/kmig", "dir_info": {}})}
FROM_A_REPOSITORY = {"direct_url.json": json.dumps({"url": "file:///src/kmig", "vcs_info": {"vcs": "git"}})}

BUILDS = {
    "other content": (2, {}, 1),
    "same content, other bin lines": (1, {}, 2),
    "from a folder": (2, FROM_A_FOLDER, 2),
    "from a repository": (2, FROM_A_REPOSITORY, 2),
    "from conda": (2, FROM_A_FOLDER | {"INSTALLER": "conda"}, 1),
}

# Each item waits until so many nodes have begun one, which shows that none of those sat out.
ON_NODES = """
import time, kmig
def migrate(i):
    pathlib.Path(f"node{{os.environ.copy()['NODE_NUMBER']}}").touch()
    while len(list(pathlib.Path().glob("node?"))) < {nodes}:
        time.sleep(0.005)
    return kmig.migrate(i)
with treefold.Cluster(os.environ["TREEFOLD_CLUSTER"], min_nodes=2) as cluster:
    got = cluster.map_reduce(migrate, operator.add, range(64), rebalance=False, timeout=60)
assert got == sum(map(kmig.migrate, range(64))), got
assert len(list(pathlib.Path().glob("node?"))) == {nodes}
sys.exit()
"""


def python_with_kmig(home, scale, metadata):
    """The Python of an environment that has this one's packages, and kmig 1.0 as an installer leaves it."""
    venv.create(home, symlinks=True)
    packages = next(home.glob("lib/*/site-packages"))
    (packages / "base.pth").write_text(
        "".join(f"import site; site.addsitedir({p!r})\n" for p in site.getsitepackages())
    )
    (packages / "kmig-1.0.dist-info").mkdir()
    metadata = metadata | {"METADATA": "Metadata-Version: 2.1\nName: kmig\nVersion: 1.0\n"}
    files = {f"kmig-1.0.dist-info/{name}": text for name, text in metadata.items()}
    files |= {"kmig.py": f"def migrate(shot):\n    return {scale} * shot\n", "../../../bin/kmig.py": f"#!{home}"}
    record = ""
    for path, text in files.items():
        (packages / path).write_text(text)
        digest = base64.urlsafe_b64encode(hashlib.sha256(text.encode()).digest()).decode().rstrip("=")
        record += f"{path},sha256={digest},{len(text)}\n"
    (packages / "kmig-1.0.dist-info/RECORD").write_text(record)
    return home / "bin/python"


@table({name: f"{HIDDEN}program = lambda run: {call}" for name, call in REPEATED.items()})
def test_setup_repeats_a_setting_and_verify_finds_no_difference(check, program):
    check.same(program)


@table({"no setup": f"{HIDDEN}program = lambda run: with_gain(run, 99, verify=2)"})
def test_verify_finds_a_setting_that_was_missed(check, program):
    check.refused(program, treefold.EnvironmentMismatch, "setup=")


@pytest.mark.parametrize(("scale", "metadata", "nodes"), BUILDS.values(), ids=BUILDS)
def test_a_node_with_another_build_sits_out_unless_the_package_is_the_users_own(tmp_path, scale, metadata, nodes):
    ours, theirs = (
        python_with_kmig(tmp_path / "ours", 1, metadata),
        python_with_kmig(tmp_path / "theirs", scale, metadata),
    )
    key = {"TREEFOLD_KEY": secrets.token_hex(32)}
    with contextlib.ExitStack() as stack:
        addresses = [
            stack.enter_context(standing_node(key | {"NODE_NUMBER": str(number)}, 1, python))
            for number, python in enumerate([ours, theirs])
        ]
        variables = key | {"TREEFOLD_CLUSTER": ",".join(addresses)}
        elsewhere = "import sys; sys.executable += '.elsewhere'\n"  # or both nodes would start the caller's Python
        run_script(Program(elsewhere + ON_NODES.format(nodes=nodes)), tmp_path, variables, ours)
