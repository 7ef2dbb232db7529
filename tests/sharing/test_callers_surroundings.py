"""`fn` finds what the caller would, on a node that was started by someone else."""

import os
import subprocess
import sys
from types import SimpleNamespace

import pytest

from testbed.environments import Environment

SAME_PYTHON = SimpleNamespace(python=sys.executable)
SOLVE = "call(lambda _: {__import__('ctypes').CDLL('libsolver.so').version()})"


def solver(folder, version):
    folder.mkdir(parents=True)
    command = ["cc", "-shared", "-fPIC", "-xc", "-o", folder / "libsolver.so", "-"]
    subprocess.run(command, input=f"int version() {{ return {version}; }}", text=True, check=True)
    return str(folder)


@pytest.mark.parametrize("python", ["the node's", "one that the node lacks"])
def test_the_callers_library_path_comes_before_the_nodes(site, tmp_path, python):
    site.node(LD_LIBRARY_PATH=solver(tmp_path / "old", 1))
    environment = SAME_PYTHON if python == "the node's" else Environment(tmp_path / "laptop")
    caller = site.caller(environment, LD_LIBRARY_PATH=solver(tmp_path / "new", 2))
    if environment is not SAME_PYTHON:
        os.remove(environment.python)
    assert caller(SOLVE) == {2}


def test_a_new_process_finds_a_library_in_a_folder_that_was_missing_for_the_last(site, tmp_path):
    site.node()
    environment, path = Environment(tmp_path / "ana"), f"{tmp_path}/new:{solver(tmp_path / 'old', 1)}"
    assert site.caller(environment, LD_LIBRARY_PATH=path)(SOLVE) == {1}
    solver(tmp_path / "new", 2)
    assert site.caller(environment, LD_LIBRARY_PATH=path)(SOLVE) == {2}


def test_a_folder_of_the_nodes_own_library_path_counts_if_it_was_made_after_the_node_began(site, tmp_path):
    site.node(LD_LIBRARY_PATH=(path := f"{tmp_path}/new:{solver(tmp_path / 'old', 1)}"))
    assert site.caller(SAME_PYTHON, LD_LIBRARY_PATH=path)(SOLVE) == {1}
    solver(tmp_path / "new", 2)
    assert site.caller(SAME_PYTHON, LD_LIBRARY_PATH=path)(SOLVE) == {2}


def test_an_empty_entry_of_the_library_path_means_the_working_folder(site, tmp_path):
    os.rename(f"{solver(tmp_path / 'new', 2)}/libsolver.so", tmp_path / "libsolver.so")
    site.node()
    assert site.caller(SAME_PYTHON, LD_LIBRARY_PATH=f":{solver(tmp_path / 'old', 1)}")(SOLVE) == {2}


@pytest.mark.parametrize("beside_the_script", [True, False])
def test_a_relative_entry_of_the_library_path_follows_a_programs_folder(site, tmp_path, beside_the_script):
    solver(tmp_path / ("lib" if beside_the_script else "other"), 1), solver(tmp_path / "case/lib", 2)
    (tmp_path / "case/run.py").write_text("import ctypes; print(ctypes.CDLL('libsolver.so').version())")
    site.node()
    caller = site.caller(SAME_PYTHON, LD_LIBRARY_PATH=f"lib:{tmp_path}/other")
    assert caller("call(lambda _: {int(os.popen(f'cd case; {sys.executable} run.py').read())})") == {2}


def test_a_library_path_changes_no_other_variable_in_the_nodes_python(site, tmp_path):
    site.node(PATH="/usr/bin", PYTHONPATH=f"{tmp_path}/tools", CONDA_PREFIX="/conda")
    caller = site.caller(SAME_PYTHON, LD_LIBRARY_PATH=solver(tmp_path / "new", 2))
    (tmp_path / "show").write_text("echo $PATH $PYTHONPATH $CONDA_PREFIX")
    got = caller("call(lambda _: {os.popen('sh show').read()})")
    assert got == {f"/usr/bin {tmp_path}/tools /conda\n"}


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can give a file away")
def test_a_library_in_a_folder_that_is_closed_to_the_node_is_not_passed_over(site, tmp_path):
    path = f"{solver(tmp_path / 'ana/lib', 2)}:{solver(tmp_path / 'old', 1)}"
    os.chown(tmp_path / "ana", 54321, 54321), os.chmod(tmp_path / "ana", 0o700)
    site.node("setpriv", "--bounding-set=-all", "--inh-caps=-all")
    caller = site.caller(SAME_PYTHON, LD_LIBRARY_PATH=path)
    assert caller("call(abs, max)") == 3
    for _ in range(3):  # A worker keeps what it has loaded.
        assert "Workers run under the node's account" in caller(SOLVE)


def test_a_node_whose_python_does_not_start_with_the_callers_library_path_sits_out(site, tmp_path):
    site.node(LD_LIBRARY_PATH=solver(tmp_path / "old", 1))
    caller = site.caller(SAME_PYTHON, LD_LIBRARY_PATH=solver(tmp_path / "new", 2))
    (tmp_path / "new/libc.so.6").touch()
    assert "with this process's $LD_LIBRARY_PATH" in caller(SOLVE)


@pytest.mark.parametrize(
    ("expression", "expected"),
    [
        ("os.path.expanduser('~/survey')", "{}/ana/survey"),
        ("str(__import__('pathlib').Path.home())", "{}/ana"),
        ("__import__('getpass').getuser()", "ana"),
        ("os.popen('echo ~ $LOGNAME $XDG_CACHE_HOME').read().strip()", "{}/ana ana"),
        ("__import__('wavelib').expanded('~/survey')", "{}/ana/survey"),
        ("__import__('wavelib').expanded()", "{}/ana/.wavelib"),
        ("__import__('wavelib').own('.wavelib')", "{}/ana/.wavelib"),
        ("__import__('wavelib').own('.wavelibrc')", "{}/ana/.wavelibrc"),
        ("__import__('wavelib').expanded('~/.survey')", "{}/ana/.survey"),
        ("__import__('wavelib').at_url('file://~/.survey')", "{}/ana/.survey"),
        ("__import__('wavelib').expanded(__import__('pathlib').Path('~'))", "{}/ana"),
    ],
)
def test_fn_and_its_libraries_have_the_callers_home_and_name(site, tmp_path, expression, expected):
    (tmp_path / "ana").mkdir(), (tmp_path / "ben").mkdir(), (tmp_path / "ana/.wavelibrc").touch()
    site.node("env", "-u", "XDG_CACHE_HOME", HOME=f"{tmp_path}/ben", LOGNAME="ben")
    environment = Environment(tmp_path / "env", wavelib=1)
    for module in [*environment.site.glob("wavelib/__init__.py"), *environment.site.glob("wavelib.py")]:
        module.write_text(
            "import pathlib\ndef expanded(path='~/.wavelib'): return str(pathlib.Path(path).expanduser())\n"
            "def at_url(url): return expanded(url.removeprefix('file://'))\n"
            "def own(name): return expanded('~/' + name)"
        )
    caller = site.caller(environment, HOME=f"{tmp_path}/ana", LOGNAME="ana")
    assert caller(f"call(lambda _: {{{expression}}})") == {expected.format(tmp_path)}


def test_a_node_that_lacks_the_callers_home_says_so(site, tmp_path):
    (home := tmp_path / "ana").mkdir()
    site.node()
    caller = site.caller(SAME_PYTHON, HOME=str(home))
    assert caller("call(abs, max)") == 3
    home.rmdir()
    (tmp_path / "survey.py").write_text("import pathlib\nPLOTS = pathlib.Path.home() / 'plots'\ndef shot(i): return i")
    assert caller("call(__import__('survey').shot, max)") == 3
    assert "lacks the caller's home folder" in caller("call(lambda _: {os.path.exists(os.path.expanduser('~/gain'))})")


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can give a file away")
@pytest.mark.parametrize("state", ["missing", "closed"])
def test_programs_keep_the_nodes_settings_if_the_callers_home_is_out_of_reach(site, tmp_path, state):
    (home := tmp_path / "ana").mkdir(0o700), (tmp_path / "ben").mkdir()
    (tmp_path / "ben/.solverrc").write_text("2")
    site.node("setpriv", "--bounding-set=-all", "--inh-caps=-all", HOME=f"{tmp_path}/ben")
    caller = site.caller(SAME_PYTHON, HOME=str(home))
    assert caller("call(abs, max)") == 3
    home.rmdir() if state == "missing" else os.chown(home, 54321, 54321)
    assert caller("call(lambda _: {os.popen('cat ~/.solverrc').read()})") == {"2"}
    assert caller("call(lambda _: {(os.environ['HOME'], os.popen('cat ~/.solverrc').read())})") == {(str(home), "2")}
    refusal = "lacks the caller's home folder" if state == "missing" else "Workers run under the node's account"
    assert refusal in caller("call(lambda _: {os.path.exists(os.path.expanduser('~/gain'))})")
    (tmp_path / "ben/survey").mkdir()
    for command in ("ls ~/survey", "cd; ls survey", "echo > ~/image"):
        assert "missing on this node or closed" in caller(f"call(lambda _: {{os.system({command!r})}})")
    assert caller(f"call(lambda _: {{os.system('test ! -e ~/texmf && ls {tmp_path}/ben/survey')}})") == {0}


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can choose its groups")
def test_a_worker_is_not_traced_for_having_one_more_group(site):
    site.node("setpriv", f"--groups={','.join(map(str, [*os.getgroups(), 54321]))}")
    is_untraced = "'TracerPid:\\t0' in __import__('pathlib').Path('/proc/thread-self/status').read_text()"
    seen = site.caller(SAME_PYTHON)(f"call(lambda _: [{is_untraced}], operator.add)")
    assert seen.count(True) >= 2  # Each worker's first item may be, until the job is shown to write nothing.


def test_fns_files_are_made_under_the_callers_umask(site):
    site.node()
    caller = site.caller(SAME_PYTHON)
    for umask in (0o077, 0o002):
        make = f"lambda i: {{os.system(f'touch {umask}-{{i}}') or os.stat(f'{umask}-{{i}}').st_mode & 0o777}}"
        assert caller(f"[os.umask({umask}), call({make})][1]") == {0o666 & ~umask}


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can give a file away")
@pytest.mark.parametrize(
    "finds_it",
    [
        "not __import__('ctypes').CDLL('libc.so.6').access(b'statics/0', 0)",
        "os.popen('cat statics/0').read() == '1'",
        "os.popen('ls statics').read() != ''",
        "os.waitpid(os.fork() or os._exit(os.path.exists('statics/0')), 0)[1] != 0",
    ],
)
def test_a_folder_that_is_closed_to_the_node_is_not_taken_for_an_empty_one(site, tmp_path, finds_it):
    (folder := tmp_path / "statics").mkdir(0o750)
    (folder / "0").write_text("1")
    os.chown(folder, 54321, 54321)
    site.node("setpriv", "--bounding-set=-all", "--inh-caps=-all")
    caller = site.caller(SAME_PYTHON)
    assert "Workers run under the node's account" in caller(f"call(lambda _: {{{finds_it}}})")
    folder.chmod(0o755)
    assert caller(f"call(lambda _: {{{finds_it}}})") == {True}


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can give a file away")
def test_a_change_that_only_the_nodes_account_is_refused_does_not_go_unnoticed(site, tmp_path):
    for name, mode in (("case", 0o755), ("sticky", 0o1777)):
        (folder := tmp_path / name).mkdir(), folder.chmod(mode), (folder / "run").touch(), (folder / "run").chmod(0o644)
        os.chown(folder, 54321, 54321), os.chown(folder / "run", 54321, 54321)
    site.node("setpriv", "--bounding-set=-all", "--inh-caps=-all")
    caller = site.caller(SAME_PYTHON)
    refused = ["chmod +x case/run", "mv case/run moved", "mv sticky/run moved", "rm -f case/run", "mkdir case/out"]
    refused += ["touch new; mv new case", "ln -s run case/link"]
    harmless = ["chmod 644 case/run", "mkdir -p case", "rm -f case/absent", "touch own; chmod +x own; mv own sticky"]
    got = {each: caller(f"call(lambda _: {{os.system({each!r}) * 0}}, count=1)") for each in refused + harmless}
    assert [each for each in got if "Workers run under the node's account" in got[each]] == refused
    assert [each for each in got if got[each] == {0}] == harmless


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can give a file away")
def test_a_closed_hidden_folder_that_fn_gives_a_library_is_not_taken_for_an_empty_one(site, tmp_path):
    (tmp_path / "ana/.survey").mkdir(parents=True), (tmp_path / "ben").mkdir()
    os.chown(tmp_path / "ana", 54321, 54321), os.chmod(tmp_path / "ana", 0o700)
    site.node("setpriv", "--bounding-set=-all", "--inh-caps=-all", HOME=f"{tmp_path}/ben")
    environment = Environment(tmp_path / "env", wavelib=1)
    for module in [*environment.site.glob("wavelib/__init__.py"), *environment.site.glob("wavelib.py")]:
        module.write_text("import os\ndef finds(*parts): return os.path.exists(os.path.expanduser('/.'.join(parts)))")
    caller = site.caller(environment, HOME=f"{tmp_path}/ana")
    finds = "call(lambda _: {{__import__('wavelib').finds(*{})}})".format
    for path in ("~/.survey", f"{tmp_path}/ana/.survey"):
        assert "Workers run under the node's account" in caller(finds([path]))
    assert caller(finds([f"{tmp_path}/ana", "wavelibrc"])) == {False}
