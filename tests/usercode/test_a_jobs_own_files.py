"""In a node's copy of the folder, only a file that was born during the job, or that it emptied, is not compared."""

import contextlib
import math
import operator
import os
import subprocess
import sys
import time
from pathlib import Path

import pytest

import treefold
from tests.memory.gauge import wait_until
from tests.usercode.test_kinds_of_nodes import nodes
from tests.usercode.test_other_files import by_shell, seeing


@pytest.fixture(scope="module")
def disks(tmp_path_factory):
    if subprocess.call(["unshare", "-r", "--mount", "true"]):
        pytest.skip("it needs mount namespaces")
    return tmp_path_factory.mktemp("disk"), tmp_path_factory.mktemp("copy")


@pytest.fixture(scope="module")
def on_a_copy(disks):
    with nodes(seeing(disks[1], disks[0])) as (cluster, _):
        yield cluster


@pytest.fixture
def copy(disks, tmp_path, monkeypatch):
    for disk in disks:
        (disk / tmp_path.name / "inputs").mkdir(parents=True)
        for name in ("gain", "other", "inputs/gain"):
            (disk / tmp_path.name / name).write_text("5")
    monkeypatch.chdir(disks[0] / tmp_path.name)
    return disks[1] / tmp_path.name


def make_stale(copy):
    for name in ("gain", "inputs/gain"):
        (copy / name).write_text("1")


def read(path):
    return int(Path(path).read_text())


def run(cluster, step):
    return cluster.map_reduce(lambda _: by_shell(step) if isinstance(step, str) else step(), max, range(1))


def after_a_failed_creation():
    with contextlib.suppress(FileExistsError):
        Path("gain").touch(exist_ok=False)
    return read("gain")


COMPARABLE = [
    "touch gain; cat gain",
    "touch -c gain; cat gain",
    "chmod 755 gain; cat gain",
    "touch gain; cat <>gain",
    "cat gain; chmod 755 gain; ln gain backup",
    "cp gain input; mv input fort.11; cat fort.11; rm fort.11",
    "ln -s gain input; touch input; cat input; rm input",
    "ln -s inputs run; cat run/gain",
    "mkdir work; cd work; ln -s ../gain input; cat input; cd ..; rm -r work",
    "mkdir work; cd work; cat ../gain",
    lambda: os.mkdir("work") or os.symlink("../gain", "work/input") or read("work/input"),
    "echo 0 >input; mv gain input; mv input gain; cat gain",
    lambda: Path("gain").touch() or read("gain"),
    lambda: os.symlink("inputs", "run") or read("run/gain"),
    lambda: (read("gain"), os.rename("gain", "done"))[0],
    after_a_failed_creation,
]
NOT_COMPARABLE = [
    "mv gain input; cat input",
    "echo 0 >input; mv gain input; cat input",
    "mv gain input; cat input; mv input gain",
    "mv inputs run; cat run/gain",
    "ln gain input; cat input",
    "cat gain; mv gain done",
    "cat gain; mv other gain --backup",
    "cat gain; touch gain",
    "cat gain; rm gain",
    "cat gain; echo 5 >gain",
    "read gain <>gain; : >gain; echo $gain",
    "cat inputs/gain; mv inputs done",
    "ln -s gain fort.11; cat fort.11; touch fort.11",
    lambda: os.rename("gain", "input") or read("input"),
    lambda: os.link("gain", "input") or read("input"),
]


@pytest.mark.parametrize("step", COMPARABLE)
def test_an_equal_copy_gives_the_loops_value(on_a_copy, copy, step):
    assert run(on_a_copy, step) == 5


@pytest.mark.parametrize("step", [*COMPARABLE, *NOT_COMPARABLE, "mv gain other; cat other"])
def test_nothing_makes_a_stale_file_the_jobs(on_a_copy, copy, step):
    make_stale(copy)
    with pytest.raises(treefold.EnvironmentMismatch, match="a folder that the nodes share"):
        run(on_a_copy, step)


def test_nor_does_another_item(on_a_copy, copy):
    make_stale(copy)
    commands = ["touch gain staged; echo 0", "until test -e staged; do sleep 0.01; done; cat gain"]
    with pytest.raises(treefold.EnvironmentMismatch, match=r"gain.*other contents"):
        on_a_copy.map_reduce(by_shell, max, commands)


def test_what_setup_reads_is_compared_too(on_a_copy, copy):
    for setup in (lambda: read("gain"), lambda: by_shell("cat gain")):
        (copy / "gain").write_text("5")
        assert on_a_copy.map_reduce(abs, max, range(2), setup=setup) == 1
        make_stale(copy)
        with pytest.raises(treefold.EnvironmentMismatch, match="other contents"):
            on_a_copy.map_reduce(abs, max, range(2), setup=setup)


@pytest.mark.parametrize("way", ["pathlib.Path('gain').read_text()", "numpy.loadtxt('gain')"])
def test_so_is_what_a_module_reads_that_only_fn_imports(on_a_copy, copy, monkeypatch, way):
    """The copy's text of a module is never used, so that may differ or be missing."""

    def fn(_):
        import late_gains

        return late_gains.GAIN

    Path("late_gains.py").write_text(f"import colorsys, late_helper, numpy, pathlib\nGAIN = int({way})")
    Path("late_helper.py").write_text("open('other').close(); open('log', 'a').close()")
    Path("log").touch()
    (copy / "late_gains.py").write_text("GAIN = 2")
    monkeypatch.syspath_prepend(os.getcwd())
    assert on_a_copy.map_reduce(fn, max, range(2)) == 5
    make_stale(copy)
    with pytest.raises(treefold.EnvironmentMismatch, match="other contents"):
        on_a_copy.map_reduce(fn, max, range(2))


def test_an_input_that_is_gone_as_the_task_ends_is_refused_with_the_remedy(on_a_copy, copy):
    with pytest.raises(treefold.EnvironmentMismatch, match=r"gain.*`cp` for `mv`"):
        run(on_a_copy, "cat gain; mv gain done")


def test_a_default_does_not_stand_for_an_input_that_the_copy_lacks(on_a_copy, copy):
    command = "cat {0} 2>/dev/null || {{ echo 1 >{0}; cat {0}; }}"
    assert run(on_a_copy, command.format("cache")) == 1
    (copy / "gain").unlink()
    with pytest.raises(treefold.EnvironmentMismatch, match="this node lacked"):
        run(on_a_copy, command.format("gain"))


@pytest.mark.parametrize(
    "command",
    [
        "touch gain; echo 7",
        "mv gain backup; echo 7",
        "rm gain; echo 7 1<>gain; cat gain",
        "echo 7 >gain; mv gain output; cat output",
        "echo 7 >draft; touch draft; mv draft gain; cat gain",
        "printf 7 1<>fort.20; mv fort.20 output; cat output",
        "mkdir work; echo 7 >work/a; mv work done; cat done/a; rm -r done",
    ],
)
def test_outputs_are_the_jobs_own_even_where_births_do_not_show_it(on_a_copy, copy, command):
    def step():
        vars(sys.modules["treefold._guards.checks.looks"].Looks._in_force)["_began_at"] = math.inf
        return by_shell(command)

    make_stale(copy)
    assert run(on_a_copy, step) == 7


@pytest.mark.parametrize("then", ["rm -f mute", "mv -f mute done", ": >mute", "cp gain mute"])
@pytest.mark.parametrize("only_in", ["the copy", "the caller's"])
def test_a_programs_test_counts_whatever_then_becomes_of_the_file(on_a_copy, copy, monkeypatch, then, only_in):
    ((copy if only_in == "the copy" else Path()) / "mute").touch()
    monkeypatch.setattr("treefold._shipping.call.live_answers._IMPORTED_AT", time.monotonic())  # The script begins now.
    with pytest.raises(treefold.EnvironmentMismatch, match="mute"):
        run(on_a_copy, f"test -e mute && echo 1 || echo 5; {then} || true")


def test_a_program_may_replace_and_remove_what_an_earlier_call_has_left(on_a_copy, copy):
    steps = ["cp gain out; cat out", "cp other out; cat out", "rm -f out; test -e out || echo 5"]
    assert [run(on_a_copy, step) for step in steps] == [5, 5, 5]


def test_so_is_what_another_worker_has_made(on_a_copy, copy):
    """The test stands for that worker."""
    job = on_a_copy.submit(by_shell, max, [": >begun; until test -e link; do sleep 0.01; done; cat table link"])
    wait_until((copy / "begun").exists)
    (copy / "table").write_text("7")
    (copy / "link").symlink_to("gain")
    assert job.result() == 75


def test_hdf5_may_replace_an_earlier_calls_output(on_a_copy, copy):
    h5py = pytest.importorskip("h5py")

    def fn(shot):
        with h5py.File(f"{shot}.h5", "w") as file:
            file["shot"] = shot
        with h5py.File(f"{shot}.h5") as file:
            return int(file["shot"][()])

    assert [on_a_copy.map_reduce(fn, operator.add, range(4)) for _ in range(2)] == [6, 6]


def test_a_shared_folder_is_a_remedy_even_if_nothing_proved_it_shared(copy):
    with nodes(seeing(copy / "inputs", Path("inputs").absolute())) as (cluster, _):
        assert run(cluster, "cat gain; touch gain") == 5
        assert run(cluster, "cat gain; mv gain done") == 5
        with pytest.raises(treefold.EnvironmentMismatch):
            run(cluster, "cat inputs/gain; rm inputs/gain")


def test_a_file_of_a_containers_image_is_not_born_again_by_a_touch(disks, copy, tmp_path):
    make_stale(copy)
    for name in ("upper", "work"):
        (tmp_path / name).mkdir()
    layers = f"lowerdir={disks[1]},upperdir={tmp_path}/upper,workdir={tmp_path}/work"
    wrapper = [
        "unshare",
        "-r",
        "--mount",
        "sh",
        "-c",
        f'mount -t overlay -o {layers} image {disks[0]} && exec "$@"',
        "sh",
    ]
    if subprocess.call([*wrapper, "true"]):
        pytest.skip("it needs overlayfs")
    with nodes(wrapper) as (cluster, _):
        assert run(cluster, "touch other; cp other work; cat work") == 5
        for step in ("touch gain; cat gain", lambda: Path("inputs/gain").touch() or read("inputs/gain")):
            with pytest.raises(treefold.EnvironmentMismatch, match="other contents"):
                run(cluster, step)
