"""Ben's node, which is not root, gives Ana the loop's answer or refuses by name."""

import os

import pytest

from tests.no_ptrace import NO_PTRACE
from tests.sharing.accounts import UIDS, a_machine, needs_root

pytestmark = needs_root
REFUSED = "Workers run under the node's account, ben"
LIBC = "__import__('ctypes').CDLL('libc.so.6')"
LIBRARY = """
import os, pathlib, subprocess
SYSTEM = subprocess.check_output('uname; uname', shell=True, text=True)
def run(command): return os.system(command)
def setting(name):
    (folder := pathlib.Path.home() / '.wavelib').mkdir(exist_ok=True)
    return (folder / name).read_text() if (folder / name).exists() else 'default'
"""


@pytest.fixture(scope="module")
def machine():
    with a_machine() as machine:
        (site := machine.top / "site-packages").mkdir()
        (site / "wavelib.py").write_text(LIBRARY)
        (site / "wavelib-1.dist-info").mkdir()
        (site / "wavelib-1.dist-info/METADATA").write_text("Name: wavelib\nVersion: 1\n")
        (site / "wavelib-1.dist-info/RECORD").write_text("wavelib.py,,\n")
        machine.node_of("ben", PYTHONPATH=str(site))
        yield machine


@pytest.fixture(scope="module")
def ana(machine):
    caller = machine.caller_as("ana", PYTHONPATH=str(machine.top / "site-packages"))
    return lambda expression, umask=0o022: caller(f"[os.umask({umask}), call(lambda _: {{{expression}}}, count=1)][1]")


def test_a_guest_computes_and_reads_and_writes_files(machine, ana):
    (machine.work / "gain").write_text("7")
    assert ana("(os.geteuid(), int(np.loadtxt('gain')), np.save('image', 1))") == {(UIDS["ben"], 7, None)}
    assert (machine.work / "image.npy").exists()
    assert ana("os.path.expanduser('~')") == {str(machine.top / "ana")}


@pytest.mark.parametrize(
    "start",
    [
        "os.system('touch started')",
        "os.popen('touch started').read()",
        "__import__('wavelib').run('touch started')",
        "os.posix_spawn('/bin/sh', ['sh', '-c', 'touch started'], {})",
        f"{LIBC}.system(b'true')",
        "os.spawnl(os.P_WAIT, '/bin/true', 'true')",
    ],
)
def test_a_guests_program_is_refused(machine, ana, start):
    assert "starts a program" in (got := ana(start)) and REFUSED in got
    assert not (machine.work / "started").exists()


def test_a_library_may_start_programs_as_it_is_imported_and_to_ask_about_the_machine(ana):
    assert ana("__import__('wavelib').SYSTEM") == {"Linux\nLinux\n"}
    assert ana("__import__('ctypes.util').util.find_library('m')") == {"libm.so.6"}


def test_a_library_gets_neither_the_owners_settings_nor_defaults_in_place_of_the_guests(machine, ana):
    machine.give("ben", ".wavelib/gain", "1")
    assert ana("__import__('wavelib').setting('gain')") == {"default"}
    machine.give("ana", ".wavelib/gain", "2")
    assert "'~/.wavelib/gain'" in (got := ana("__import__('wavelib').setting('gain')")) and REFUSED in got


@pytest.mark.parametrize("name", ["data", ".data"])
def test_compiled_code_does_not_take_a_guests_home_for_an_empty_one(machine, ana, name):
    path = machine.give("ana", f"{name}/a.csv", "5")
    home = "(lambda f: [setattr(f, 'restype', __import__('ctypes').c_char_p), f(b'HOME')][1])(" + LIBC + ".getenv)"
    for spelled in (f"b'{path}'", f"os.path.realpath({home}) + b'/{name}/a.csv'"):
        assert "account, ben" in ana(f"{LIBC}.access({spelled}, 0)")


def test_a_file_that_only_the_guest_may_make_does_not_go_unnoticed(machine, ana):
    (case := machine.top / "case").mkdir(0o755), os.chown(case, UIDS["ana"], UIDS["ana"])
    assert REFUSED in ana(f"{LIBC}.open(b'{case}/out', os.O_CREAT | os.O_RDWR, 0o666)")


def test_an_output_that_is_closed_to_the_guest_is_refused(machine, ana):
    (plain := machine.top / "plain").mkdir(), plain.chmod(0o777)
    assert "which the caller may not read" in ana("__import__('tempfile').mkdtemp(dir='.')")
    assert "which the caller may not read" in ana(f"np.save('{plain}/closed', 1)", umask=0o027)
    assert ana(f"np.save('{plain}/open', 1)") == ana("np.save('shared', 1)", umask=0o027) == {None}
    assert ana(f"os.mkdir('{machine.top}/tmp/jitcache', 0o700)") == {None}
    assert ana("os.rmdir(__import__('tempfile').mkdtemp(dir='.'))") == {None}


def test_a_node_that_cannot_trace_serves_only_its_owner():
    with a_machine() as machine:
        machine.node_of("ben", *NO_PTRACE)
        assert "forbids ptrace" in machine.caller_as("ana")("call(abs, max)")
        assert machine.caller_as("ben")("call(lambda _: {os.system('true')})") == {0}


def test_a_root_node_with_a_shared_key_runs_anyones_programs_as_root():
    with a_machine() as machine:
        machine.node_of("root")
        assert machine.caller_as("ana")("call(lambda _: {os.popen('id -u').read()})") == {"0\n"}


def test_an_account_with_another_number_is_no_guest_on_other_disks():
    with a_machine() as machine:
        own_disks = f'mount -n -t tmpfs none {machine.work}; mount -n -t tmpfs none {machine.top}/ana; exec "$@"'
        machine.node_of("ben", "unshare", "--mount", "sh", "-ec", own_disks, "sh")
        assert machine.caller_as("ana")("call(lambda _: {os.popen('id -un').read()})") == {"ben\n"}
