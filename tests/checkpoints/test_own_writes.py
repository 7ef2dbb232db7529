"""What a script's own Python code does to files, as a checkpoint sees it."""

import subprocess
import sys

import pytest

LATE = """
import logging, operator, sys, treefold
class Rows:
    def __del__(self, open=open):
        with open("rows.txt", "wb") as file:
            file.write(b"6")
with treefold.Cluster.local(workers=1) as cluster:
    cluster.map_reduce(abs, operator.add, range(4))
    cluster.map_reduce(lambda i: open(f"{i}.txt", "w").close() or i, operator.add, range(4), checkpoint="saved")
sys.rows = Rows()
"""
CLEARING = """
import glob, operator, os, shutil, sys, treefold
shutil.rmtree("out", ignore_errors=True)
os.makedirs("out", exist_ok=True)
def fn(i):
    with open(f"out/{os.getpid()}.csv", "a") as file:
        print(i, file=file)
    return 1 // (i != 95 or not os.path.exists("../broken"))
with treefold.Cluster.local(nodes=1, workers=1) as cluster:
    cluster.map_reduce(fn, operator.add, range(96), checkpoint="saved")
print(len({line for path in glob.glob("out/*.csv") for line in open(path)}))
"""
APPENDING = """
import functools, logging, operator, os, pathlib, treefold
kept_open = functools.cache(lambda name, mode="a": open(name, mode))
def append(name, i):
    with open(name, "a") as file:
        print(i, file=file)
START
def fn(i):
    ADD
    return 1 // (i != 95 or not os.path.exists("../broken"))
with treefold.Cluster.local(nodes=1, workers=1) as cluster:
    cluster.map_reduce(fn, operator.add, range(96), checkpoint="saved")
    print(cluster.last_report.items_resumed > 0)
"""
HEADER, ROW = 'pathlib.Path("picks.csv").write_text("shot\\n")', 'append("picks.csv", i)'
KEPT_OPEN = 'print(i, file=kept_open("picks.csv"))'
TABLES = {
    "a header": (HEADER, ROW, False),
    "no header": ('open("picks.csv", "w").close()', ROW, False),
    "another program's header": ('os.system("echo shot > picks.csv")', ROW, False),
    "a file that stays open": (HEADER, KEPT_OPEN, False),
    "a file that stays open, and is removed": ('pathlib.Path("picks.csv").unlink(missing_ok=True)', KEPT_OPEN, False),
    "a header only at first": (f'os.path.exists("picks.csv") or {HEADER}', ROW, True),
    "a header only at first, in a file that stays open": (f'os.path.exists("picks.csv") or {HEADER}', KEPT_OPEN, True),
}
LOGS = {
    "run.log": 'open("run.log", "w").close()',
    "solver_log.txt": 'os.system(": > solver_log.txt")',
    "removed.log": 'pathlib.Path("removed.log").unlink(missing_ok=True)',
    "messages": 'logging.FileHandler("messages", "w").close()',
}


def run(text, folder):
    (folder / "job.py").write_text(text)
    return subprocess.run([sys.executable, "job.py"], cwd=folder, capture_output=True, text=True, check=False)


def test_a_finalizer_in_the_last_clean_up_can_write(tmp_path):
    assert run(LATE, tmp_path).returncode == 0
    assert (tmp_path / "rows.txt").read_text() == "6"


def test_workers_files_that_the_script_clears_are_written_again(tmp_path):
    (folder := tmp_path / "project").mkdir()
    (tmp_path / "broken").touch()
    assert "ZeroDivisionError" in run(CLEARING, folder).stderr
    (tmp_path / "broken").unlink()
    assert run(CLEARING, folder).stdout == "96\n"


def interrupted(start, add, tmp_path):
    (folder := tmp_path / "project").mkdir(exist_ok=True)
    (tmp_path / "broken").touch()
    text = APPENDING.replace("START", start).replace("ADD", add)
    assert "ZeroDivisionError" in run(text, folder).stderr
    (tmp_path / "broken").unlink()
    return text, folder


@pytest.mark.parametrize("how", TABLES)
def test_a_table_that_items_append_to_ends_with_all_rows(tmp_path, how):
    start, add, resumes = TABLES[how]
    again = run(*interrupted(start, add, tmp_path))
    assert {*(tmp_path / "project/picks.csv").read_text().split()} - {"shot"} == {*map(str, range(96))}
    assert again.stdout == f"{resumes}\n", again.stderr
    assert ("picks.csv, which has lost the rows" in again.stderr) != resumes


@pytest.mark.parametrize("name", LOGS)
def test_a_log_that_each_run_empties_drops_no_saves(tmp_path, name):
    again = run(*interrupted(LOGS[name], f"append({name!r}, i)", tmp_path))
    assert again.stdout == "True\n", again.stderr
    assert "lines are no longer in" in again.stderr


def test_a_save_whose_rows_were_lost_is_not_used_after_a_second_restart(tmp_path):
    """The second run gets less far than the first, by a flag that is no input. The third leaves the file alone."""
    add = f'{KEPT_OPEN}; assert i < 40 or not os.fstat(kept_open("picks.csv").fileno()).st_mode & 0o100'
    text, folder = interrupted(HEADER, add, tmp_path)
    (folder / "picks.csv").chmod(0o700)
    assert "AssertionError" in run(text, folder).stderr
    (folder / "picks.csv").chmod(0o600)
    assert run(text.replace(HEADER, ""), folder).returncode == 0
    assert {*(folder / "picks.csv").read_text().split()} == {"shot", *map(str, range(96))}


@pytest.mark.parametrize("is_zeroed_again", [True, False])
@pytest.mark.parametrize(
    "write",
    [
        'os.pwrite(kept_open("cube", "r+b").fileno(), b"1", i)',
        'os.pwrite(cube := os.open("cube", os.O_WRONLY), b"1", i); os.close(cube)',
    ],
    ids=["kept open", "only for writing"],
)
def test_a_volume_that_items_fill_ends_with_all_traces(tmp_path, write, is_zeroed_again):
    start = f'if {is_zeroed_again} or not os.path.exists("cube"): pathlib.Path("cube").write_bytes(bytes(96))'
    again = run(*interrupted(start, write, tmp_path))
    assert (tmp_path / "project/cube").read_bytes() == b"1" * 96
    assert again.stdout == f"{not is_zeroed_again}\n", again.stderr


def test_a_volume_that_was_zeroed_before_a_calls_first_try_drops_no_saves(tmp_path):
    text = APPENDING.replace("START", 'pathlib.Path("cube").write_bytes(bytes(96))')
    text = text.replace("ADD", 'os.pwrite(kept_open("cube", "r+b").fileno(), b"1", i)')
    call = 'cluster.map_reduce(fn, operator.add, range(96), checkpoint="saved")'
    (folder := tmp_path / "project").mkdir()
    (tmp_path / "broken").touch()
    done = run(text.replace(call, f'try: {call}\n    except ZeroDivisionError: os.remove("../broken"); {call}'), folder)
    assert done.stdout == "True\n", done.stderr


def test_a_save_whose_outputs_the_script_has_removed_stays_unused(tmp_path):
    """The second run ends before it has saved anything, and the third finds nothing to remove."""
    start = '[each.unlink() for each in pathlib.Path().glob("*.out")]'
    text, folder = interrupted(start, 'pathlib.Path(f"{i}.out").write_text("1")', tmp_path)
    dies = "logging.getLogger('treefold').addFilter(lambda each: 'afresh' in each.getMessage() and os._exit(7))"
    assert run(text.replace(start, f"{start}; {dies}"), folder).returncode == 7
    assert run(text, folder).returncode == 0
    assert len([*folder.glob("*.out")]) == 96


def test_outputs_that_a_run_has_cleared_before_its_call_are_written_again(tmp_path):
    start = 'import shutil; shutil.rmtree("out", ignore_errors=True); os.mkdir("out")'
    text, folder = interrupted(start, 'pathlib.Path(f"out/{i}").write_text("1")', tmp_path)
    assert run(text.replace(start, f"{start}; os._exit(7)"), folder).returncode == 7
    assert run(text, folder).returncode == 0
    assert len([*folder.glob("out/*")]) == 96


@pytest.mark.parametrize("look", ['os.listdir("out")', 'pathlib.Path("out").glob("*")'])
def test_a_script_never_lists_too_few_outputs(tmp_path, look):
    start = 'os.system("rm -rf out; mkdir out")'
    text, folder = interrupted(start, 'pathlib.Path(f"out/{i}").write_text("1")', tmp_path)
    assert run(text + 'print([*pathlib.Path("out").glob("*.png")])', folder).stdout == "True\n[]\n"
    text += f"print(len([*{look}]))"
    assert "InputChanged: your script reads" in run(text, folder).stderr
    assert run(text, folder).stdout == "False\n96\n"


@pytest.mark.parametrize("then", ["each.unlink()", "each.read_text(); each.unlink()"])
def test_a_script_may_list_what_is_left_of_its_outputs_only_to_remove_it(tmp_path, then):
    start = 'os.system("rm -rf out; mkdir out")'
    text, folder = interrupted(start, 'pathlib.Path(f"out/{i}").write_text("1")', tmp_path)
    text += f'for each in pathlib.Path("out").glob("*"):\n    {then}'
    again = run(text, folder)
    if "read" in then:
        assert "InputChanged: your script reads" in again.stderr
        again = run(text, folder)
    assert (again.returncode, again.stdout) == (0, f"{'read' not in then}\n"), again.stderr
    assert not [*folder.glob("out/*")]


@pytest.mark.parametrize("name", ['name.removesuffix(".dat")', "dict(remove_mean=name)", "dict(removed=name)"])
def test_a_listing_is_not_for_removal_because_of_part_of_a_word(tmp_path, name):
    text, folder = interrupted('os.system("rm -rf out; mkdir out")', 'pathlib.Path(f"out/{i}").touch()', tmp_path)
    text += f'print(len([{name} for name in os.listdir("out")]))'
    assert "InputChanged: your script reads" in run(text, folder).stderr
    assert run(text, folder).stdout == "False\n96\n"


def test_a_folder_is_not_renamed_without_the_logs_that_the_script_has_cleared(tmp_path):
    start = 'import shutil; shutil.rmtree("out", ignore_errors=True); os.mkdir("out")'
    text, folder = interrupted(start, 'append(f"out/{os.getpid()}.log", i)', tmp_path)
    text += 'os.rename("out", "kept"); print(len({x for each in pathlib.Path("kept").iterdir() for x in open(each)}))'
    assert "InputChanged: your script reads" in run(text, folder).stderr
    assert run(text, folder).stdout == "False\n96\n"


def test_cleared_logs_are_not_filed_away_for_good(tmp_path):
    start = 'import shutil; shutil.rmtree("out", ignore_errors=True); os.mkdir("out")'
    text, folder = interrupted(start, 'append(f"out/{os.getpid()}.log", i)', tmp_path)
    text += 'if not os.path.exists("kept"): os.rename("out", "kept")\n'
    text += 'print(len({x for each in pathlib.Path("kept").iterdir() for x in open(each)}))'
    assert "InputChanged: your script reads" in run(text, folder).stderr
    assert run(text, folder).stdout == "False\n96\n"


SLICE = 'with open("rows", "r+b") as file: file.seek(4 * i); file.write(b"%3d\\n" % i)'
COUNT = 'len({row for row in open("rows") if row.strip().isdigit()})'
LOSSES = {
    "a removed table": ('append("rows", i)', "rm -f rows"),
    "a volume that is made anew": (SLICE, "rm -f rows; truncate -s 384 rows"),
}


@pytest.mark.parametrize("reader", ["script", "job"])
@pytest.mark.parametrize("how", LOSSES)
def test_what_other_items_add_does_not_hide_a_loss(tmp_path, how, reader):
    add, loss = LOSSES[how]
    (tmp_path / "project").mkdir()
    subprocess.run(loss, shell=True, cwd=tmp_path / "project", check=True)
    text, folder = interrupted("", add, tmp_path)
    subprocess.run(loss, shell=True, cwd=folder, check=True)
    assert run(text, folder).stdout == "True\n"  # Nothing reads it yet.
    by_a_job = f'cluster.map_reduce(lambda i: {COUNT}, max, range(2), checkpoint="saved")'
    text += f"    print({COUNT if reader == 'script' else by_a_job})"
    assert "InputChanged" in run(text, folder).stderr
    assert run(text, folder).stdout == "False\n96\n"


def test_a_volume_in_which_the_last_run_wrote_on_may_be_read(tmp_path):
    text, folder = interrupted('os.path.exists("rows") or os.system("truncate -s 384 rows")', SLICE, tmp_path)
    assert run(text + f"print({COUNT})", folder).stdout == "True\n96\n"


@pytest.mark.parametrize("loss", ["echo shot > rows", "rm rows", "true"])
def test_a_later_round_does_not_hide_that_a_table_has_lost_earlier_rounds(tmp_path, loss):
    start = """with treefold.Cluster.local(nodes=1, workers=1) as cluster:
    for first in (100, 200):
        add = functools.partial(append, "rows")
        cluster.map_reduce(lambda i: add(i) or 1, max, range(first, first + 16), checkpoint="saved")"""
    text, folder = interrupted(start, 'append("rows", i)', tmp_path)
    subprocess.run(loss, shell=True, cwd=folder, check=True)
    again = run(text := text + f"print({COUNT})", folder)
    if loss != "true":
        assert "InputChanged: your script reads" in again.stderr
        again = run(text, folder)
    assert again.stdout.endswith("\n128\n"), again.stderr


@pytest.mark.parametrize(
    ("before", "after", "rows"),
    [("rm rows", "true", 8), ("true", "true", 104), ("mv rows aside", "mv aside rows", 96)],
)
def test_a_short_table_may_be_read_once_a_later_round_has_made_it_anew(tmp_path, before, after, rows):
    text, folder = interrupted('os.system("rm -f rows")', 'append("rows", i)', tmp_path)
    add = "None" if "aside" in before else 'append("rows", i)'
    text += f"""    os.system("{before}")
    cluster.map_reduce(lambda i: {add} or 1, max, range(100, 108), checkpoint="saved")
os.system("{after}")
print({COUNT})"""
    again = run(text, folder)
    if before != "rm rows":
        assert "InputChanged: your script reads" in again.stderr
        again = run(text, folder)
    assert again.stdout == f"{before == 'rm rows'}\n{rows}\n", again.stderr


def test_a_backup_by_hard_links_stops_no_record_of_outputs(tmp_path):
    text, folder = interrupted('os.makedirs("out", exist_ok=True)', 'pathlib.Path(f"out/{i}").touch()', tmp_path)
    assert run(text + 'open("out/0")', folder).returncode == 0
    subprocess.run(["cp", "-al", "saved", "backup"], cwd=folder, check=True)
    backup = {each: each.read_bytes() for each in folder.glob("backup/*/outputs")}
    assert run(text := text + 'print(len(os.listdir("out")))', folder).stdout == "True\n96\n"
    (folder / "out/5").unlink()
    assert run(text, folder).stdout == "False\n96\n"
    assert backup and backup == {each: each.read_bytes() for each in backup}


def test_a_script_never_reads_too_few_of_the_workers_logs(tmp_path):
    start = 'import shutil; shutil.rmtree("out", ignore_errors=True); os.mkdir("out")'
    text, folder = interrupted(start, 'append(f"out/{os.getpid()}.log", i)', tmp_path)
    text += 'logs = [*pathlib.Path("out").iterdir()]; print("listed")\n'
    text += "print(len({line for each in logs for line in open(each)}))"
    again = run(text, folder)
    assert again.stdout == "True\nlisted\n" and "InputChanged: your script reads" in again.stderr
    assert run(text, folder).stdout == "False\nlisted\n96\n"


@pytest.mark.parametrize("is_cleared_first", [True, False])
def test_a_folder_is_not_renamed_without_the_outputs_that_an_earlier_run_moved(tmp_path, is_cleared_first):
    clear = 'os.system("rm -rf kept; mkdir -p out")\n'
    text = APPENDING.replace("START", clear if is_cleared_first else 'os.makedirs("out", exist_ok=True)')
    text = text.replace("ADD", 'pathlib.Path(f"out/{i}").write_text("1")')
    text += clear + 'if not os.path.exists("kept"): os.rename("out", "kept")'
    assert run(text, tmp_path).returncode == 0
    assert is_cleared_first or "InputChanged: your script reads" in run(text, tmp_path).stderr
    assert run(text, tmp_path).returncode == 0
    assert len([*tmp_path.glob("kept/*")]) == 96


def test_a_work_file_that_an_item_has_left_half_written_drops_no_saves(tmp_path):
    add = 'pathlib.Path("work").write_text(str(i)); 1 // (i != 95 or not os.path.exists("../broken")); '
    again = run(*interrupted("", add + 'append("work", "ok")', tmp_path))
    assert again.stdout == "True\n", again.stderr


@pytest.mark.parametrize("is_scratch", [True, False])
def test_a_cleared_file_that_stays_open_is_written_again_whatever_its_name(tmp_path, is_scratch):
    start = 'import shutil, tempfile; shutil.rmtree("out", ignore_errors=True); os.mkdir("out")\n'
    opens = 'tempfile.mkstemp(dir="out")[0]' if is_scratch else 'os.open(f"out/{os.getpid()}", os.O_RDWR | os.O_CREAT)'
    again = run(*interrupted(f"{start}own = functools.cache(lambda: {opens})", 'os.pwrite(own(), b"1", i)', tmp_path))
    assert again.stdout == "False\n", again.stderr
