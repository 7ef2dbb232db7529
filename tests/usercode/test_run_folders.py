"""A module that makes a new folder for each run leaves only the caller's."""

import importlib
import os
import shutil

SURVEY = """
import os, pathlib
RUN = pathlib.Path({runs!r}, {name})
(IMAGES := RUN / "images").mkdir(parents=True)
"""


def survey_in(runs, write_module, name):
    runs.mkdir()
    write_module("survey.py", SURVEY.format(runs=str(runs), name=name))
    return importlib.import_module("survey")


def test_a_workers_import_leaves_no_folder_of_its_own(one_worker, write_module, tmp_path):
    survey = survey_in(tmp_path / "runs", write_module, "os.urandom(8).hex()")
    one_worker.map_reduce(lambda shot: (survey.IMAGES / str(shot)).write_text("image"), max, range(4))
    assert os.listdir(tmp_path / "runs") == [survey.RUN.name] and len(os.listdir(survey.IMAGES)) == 4


def test_one_with_the_callers_name_stays(one_worker, write_module, tmp_path):
    survey = survey_in(tmp_path / "runs", write_module, "'north'")
    shutil.rmtree(survey.RUN)  # as on a node's own disk
    assert one_worker.map_reduce(lambda shot: (survey.IMAGES / str(shot)).write_text("image"), max, [0]) == 5
