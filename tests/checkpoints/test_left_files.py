"""A save is used only if every file that its items left is as they left it. Otherwise the call is refused."""

import functools
import operator
import os
import re
import shutil
import socket
import subprocess
import tempfile
import time
from pathlib import Path

import numpy as np
import pytest

import treefold
from treefold._guards.evidence.made_files import MadeFiles
from treefold._guards.evidence.states import ADDED, BYTES, MISSING, Addition, Use
from treefold._stores.checkpoint.contents import FileContents
from treefold._stores.checkpoint.left_files import left_files

COUNT = 16


@pytest.fixture(scope="module")
def one_worker():
    with treefold.Cluster.local(workers=1) as cluster:
        yield cluster


@pytest.fixture
def run(one_worker, tmp_path, monkeypatch):
    """It gives the number of items resumed. With `dies`, the last item writes and then fails, once there is a save."""
    (folder := tmp_path / "project").mkdir()
    monkeypatch.chdir(folder)
    flag = tmp_path / "dies"

    def run(write, *, dies=False, **options):
        def fn(i):
            write(i)
            if i == COUNT - 1 and flag.exists():
                while not flag.read_text():
                    time.sleep(0.01)
                raise ZeroDivisionError
            return i

        def watch(progress):
            if dies and progress.items_saved:
                flag.write_text("saved")

        call = functools.partial(one_worker.map_reduce, fn, operator.add, range(COUNT), progress=watch, **options)
        if dies:
            flag.touch()
            with pytest.raises(ZeroDivisionError):
                call(checkpoint="../saved")
            flag.unlink()
        else:
            assert call(checkpoint="../saved") == sum(range(COUNT))
        return one_worker.last_report.items_resumed

    return run


def shell(command):
    subprocess.run(command, shell=True, check=True)


def one_each(i):
    Path(f"out/{i}").write_text("shot")


def append(i, path="out/rows.log"):
    with open(path, "a") as file:
        print(i, file=file)


def append_much(i):
    append(f"{i:50000}")


def after_a_header(i):
    Path("out/rows.log").write_text("shot\n") if i == 0 else None
    append(i)


@functools.cache
def kept_open(mode):
    return open("out/rows.log", mode)


def append_kept(i, mode="a"):
    print(i, file=kept_open(mode))


def fill(i):
    with open("out/volume", "r+b") as file:
        os.pwrite(file.fileno(), b"1", i)


def fill_blindly(i):
    os.pwrite(file := os.open("out/volume", os.O_WRONLY), b"1", i)
    os.close(file)


def fill_kept(i):
    os.pwrite(kept_open("r+b").fileno(), b"1", i)


def replace_the_last(i):
    Path(f"out/{i - 1}").unlink(missing_ok=True)
    one_each(i)


def move_a_temporary_folder(i):
    Path(folder := tempfile.mkdtemp(), "image").write_text("shot")
    shutil.rmtree(f"out/{i}", ignore_errors=True)
    shutil.move(folder, f"out/{i}")


def link(i):
    shell(f"ln -sf volume out/{i}")


def link_in_a_renamed_folder(i):
    shell(f"rm -rf out/{i}; mkdir out/new; ln -s ../volume out/new/model; mv out/new out/{i}")


START, LONGER = "mkdir -p out; printf %16s >out/volume", "seq 100 200000 >out/rows.log"
FIRST_BYTE = "printf x | dd of=out/rows.log conv=notrunc status=none"
HARMLESS = {
    "a link for each item": (link, "true"),
    "a file for each item": (one_each, "true"),
    "copied": (one_each, "cp -r out copy; rm -r out; mv copy out"),
    "linked, and with other rights": (one_each, "cp -al out backup; chmod +x out/0"),
    "a table that has grown": (append, "echo more >>out/rows.log"),
    "a long table that has grown, and is copied": (append_much, "cp -r out copy; rm -r out; mv copy out"),
    "a table whose header an item wrote": (after_a_header, "true"),
    "a table that another program appends to": (lambda i: shell(f"echo {i} >>out/rows.log"), "true"),
    "a table that stays open": (append_kept, "echo more >>out/rows.log"),
    "an empty file that each item touches": (lambda i: open("out/lock", "w").close(), "true"),
}
LOSSES = {
    "a file that came with a temporary folder": (move_a_temporary_folder, "rm -r out/[0-9]*"),
    "a removed link": (link, "rm out/[0-9]*"),
    "a link that came with its folder": (link_in_a_renamed_folder, "rm out/*/model"),
    "a removed file": (one_each, "rm out/0"),
    "a renamed folder": (one_each, "mv out round0; mkdir out"),
    "other bytes of the same size": (one_each, "printf SHOT >out/0"),
    "other bytes under the same mtime": (one_each, "printf SHOT >new; touch -r out/0 new; cp -p new out/0"),
    "an emptied table": (append, "echo shot >out/rows.log"),
    "a table that is replaced by a longer one": (append, LONGER),
    "a long table with another first byte": (append_much, FIRST_BYTE),
    "a table that stays open": (append_kept, LONGER),
    "a volume from a template": (fill, START),
    "a volume that is only written": (fill_blindly, "printf %99s >out/volume"),
    "a volume that stays open": (fill_kept, "printf %16s >out/rows.log"),
    "a status file that later items have overwritten": (lambda i: Path("out/status").write_text(str(i)), "true"),
}


@pytest.mark.parametrize("how", HARMLESS)
def test_it_resumes_if_what_the_items_left_is_there(run, how):
    write, change = HARMLESS[how]
    shell(START)
    run(write, dies=True)
    shell(change)
    assert run(write)


@pytest.mark.parametrize("how", LOSSES)
def test_otherwise_it_is_refused_until_the_file_is_ignored(run, how):
    write, change = LOSSES[how]
    shell(f"{START}; touch out/rows.log")
    run(write, dies=True)
    saved = treefold.read_checkpoint("../saved")
    shell(change)
    with pytest.raises(treefold.InputChanged, match=r"left in /\S+/out/.*ignore_files=.*not be written again"):
        run(write, ignore_files=["other/*"])
    assert run(write, ignore_files=["out"]) >= len(saved.items)


def test_a_file_that_is_put_back_or_a_removed_save_ends_the_refusal(run):
    shell(START)
    run(one_each, dies=True)
    os.rename("out/0", "aside")
    with pytest.raises(treefold.InputChanged) as refusal:
        run(one_each)
    os.rename("aside", "out/0")
    assert run(one_each, dies=True)
    os.remove("out/0")
    shutil.rmtree(re.search(r"remove (\S+)\.$", str(refusal.value))[1])
    assert run(one_each) == 0 and os.path.exists("out/0")


def rename_one_each(i):
    Path(f"out/{i}.new").write_text("shot")
    os.replace(f"out/{i}.new", f"out/{i}")


def look_and_write_through_a_link(i):
    os.path.exists(f"link/{i}")
    Path(f"link/{i}").write_text("shot")


@pytest.mark.parametrize("write", [one_each, rename_one_each, look_and_write_through_a_link])
def test_a_repeat_that_never_reports_costs_no_save_unless_it_leaves_other_bytes(run, monkeypatch, write):
    """The shell stands for the repeat, which writes before any node has taken a digest."""
    monkeypatch.setattr(FileContents, "want", lambda *_, **__: None)
    shell(f"{START}; ln -s out link")
    run(write, dies=True)
    for torn_or_other in () if write is look_and_write_through_a_link else ("sh", "SHOT"):
        shell(f"printf {torn_or_other} >out/0")
        with pytest.raises(treefold.InputChanged, match="out/0"):
            run(write)
    shell("printf shot >new; mv new out/0")
    assert run(write)


def test_a_task_digests_neither_a_huge_file_nor_one_that_it_only_filled(tmp_path):
    made = MadeFiles(os.getpid())
    for name, size, how in [("huge", 1 << 40, "emptied"), ("filled", 9, "wrote"), ("small", 9, "emptied")]:
        made.named(how, path := str(tmp_path / name), path, MISSING)
        shell(f"truncate -s {size} {path}")
        made.changed(path, is_emptied=how == "emptied")
    assert [Path(each.name).name for each in made.end_task(os.getpid()) if each.how == BYTES] == ["small"]
    (tmp_path / "huge").unlink()


@pytest.mark.parametrize("mode", "aw")
def test_a_workers_own_file_that_stays_open_may_have_grown(run, mode):
    shell(START)
    run(write := functools.partial(append_kept, mode=mode), dies=True)
    shell(f"cp out/rows.log whole; echo more >>whole; {FIRST_BYTE}")
    with pytest.raises(treefold.InputChanged):
        run(write)
    shell("cp whole out/rows.log")
    if mode == "a":
        assert run(write)
    else:  # The save is used, but the next item would empty its rows.
        with pytest.raises(treefold.ImpureFunction, match="earlier call"):
            run(write)
    assert Path("out/rows.log").read_text().startswith(Path("whole").read_text())


def test_the_patterns_cover_a_volume_that_items_map_but_no_input(run):
    def write(i):
        np.memmap("out/volume", "u1", "r+")[i] = int(Path("out/gain").read_text())

    shell(f"{START}; echo 1 >out/gain")
    run(write, dies=True)
    assert run(write, dies=True, ignore_files=["out/*"])
    shell("echo 7 >out/gain")
    assert run(write, ignore_files=["out/*"]) == 0
    assert Path("out/volume").read_bytes() == bytes([7] * COUNT)


def test_an_ignored_file_that_items_could_write_but_only_read_stays_an_input(run):
    def read(i):
        os.pread(kept_open("r+b").fileno(), 1, 0)

    shell(f"{START}; echo 1 >out/rows.log")
    run(read, dies=True, ignore_files=["out"])
    shell("echo 7 >out/rows.log")
    assert run(read, ignore_files=["out"]) == 0


def test_what_unsaved_items_added_to_a_dead_workers_log_may_be_read(run):
    shell(START)
    run(write := lambda i: append(i, f"out/{os.getpid()}.log"), dies=True)
    assert run(write)
    assert {int(line) for each in Path("out").glob("*.log") for line in each.read_text().split()} == {*range(COUNT)}


def test_a_link_to_the_outputs_must_lead_where_it_did(run):
    shell("mkdir monday tuesday; ln -s monday out")
    run(append, dies=True)
    shell("ln -sfn tuesday out")
    with pytest.raises(treefold.InputChanged, match=r"out/rows\.log"):
        run(append)
    assert run(append, ignore_files=["out/*.log"])


@pytest.mark.parametrize("kind", [socket.SOCK_STREAM, socket.SOCK_DGRAM])
def test_items_that_used_the_network_resume_only_if_vouched_for(run, caplog, kind):
    def ask(i):
        with socket.socket(type=kind) as client:
            client.sendto(b"?", address) if kind == socket.SOCK_DGRAM else client.connect(address)

    with socket.socket(type=kind) as server:
        server.bind(("127.0.0.1", 0))
        address = server.getsockname()
        if kind == socket.SOCK_STREAM:
            server.listen()
        run(ask, dies=True)
        assert "fn uses the network, so a later run resumes only with same_inputs=True" in caplog.text
        with pytest.raises(treefold.InputChanged, match=f"port {address[1]}.*same_inputs=True"):
            run(ask)
        assert run(ask, same_inputs=True)


def test_items_may_remove_what_others_left_and_a_process_may_clear_what_it_has_finished(one_worker, run):
    def resumed(count):
        fn = lambda i: replace_the_last(i) or 1  # noqa: E731
        assert one_worker.map_reduce(fn, operator.add, range(count), checkpoint="../saved") == count
        return one_worker.last_report.items_resumed

    shell(START)
    assert [resumed(8), resumed(16)] == [0, 8]
    shell("rm out/*")
    assert resumed(16) == 0


def test_a_shared_table_is_read_about_once_whatever_the_number_of_workers():
    additions = [Addition(f"{start + 100} {start} {start}", 7, start, "") for start in range(10_000)]
    (table,) = left_files(Use(ADDED, "/table", each.state()) for each in reversed(additions))
    assert {at for each in table.parts for at in range(each.start, each.stop)} == {*range(10_099)}
    assert len(table.parts) <= 102


INVERSION = """
import operator, os, sys
import numpy as np
import treefold

def forward(shot):
    np.save(f"residual{shot}", model - shot)
    return 0

model, resumed, rounds, divisor = 1000, 0, *map(int, sys.argv[1:3])
for _ in range(rounds):
    for fn in (forward, lambda shot: int(np.load(f"residual{shot}.npy")) // divisor):
        model -= treefold.map_reduce(fn, operator.add, range(9), checkpoint="saved", ignore_files=sys.argv[3:])
        resumed += treefold.last_report().items_resumed
print(model, resumed, flush=True)
if not os.environ.get("ENDS"):
    os._exit(0)
"""


def test_rounds_that_reuse_their_names(run_script, start_script, tmp_path):
    def after(rounds):
        return functools.reduce(lambda m, _: m - sum((m - shot) // 16 for shot in range(9)), range(rounds), 1000)

    (tmp_path / "job.py").write_text(INVERSION)
    assert run_script(2, 16)[0] == f"{after(2)} 0\n"
    assert "InputChanged: the checkpoint is kept" in start_script(3, 16).communicate()[1]
    assert "InputChanged: this job reads" in start_script(1, 20, "residual*").communicate()[1]
    assert run_script(2, 16, "residual*", ENDS="1")[0] == f"{after(2)} 36\n"
    printed, said = run_script(1, 16)
    assert printed.split()[0] == str(after(1)) and "starting afresh, since what the saved items left in" in said
