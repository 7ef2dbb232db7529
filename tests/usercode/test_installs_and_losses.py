"""Each row has the serial loop's value, or an error that names the cause."""

import functools
import importlib.metadata
import itertools
import json
import operator
import os
import subprocess
import sys
import time
import types

import numpy as np
import pytest

import treefold
from treefold._shipping.call import spool
from treefold._shipping.pack import packages, settings
from treefold._system import file_stamps
from treefold._system.machine import build_of


def edited_now_and_then(model, count):
    for i in range(count):
        model[777] = i in (count // 2, count - 3)
        yield model


@pytest.mark.parametrize("cells", [1000, 500_000])
@pytest.mark.parametrize("container", [np.zeros, lambda cells: [0.5] * (cells // 10 + 1000)], ids=["array", "list"])
def test_an_iterator_that_edits_one_cell_of_what_it_yields(cluster, cells, container):
    assert cluster.map_reduce(lambda model: model[777], operator.add, edited_now_and_then(container(cells), 40)) == 2


@pytest.mark.parametrize("model", [np.zeros(500_000), [0.5] * 50_000], ids=["array", "list"])
def test_reading_one_large_object_again_and_again_is_refused(cluster, monkeypatch, model):
    monkeypatch.setattr(spool, "MOST_REREAD_BYTES", 40_000_000)
    with pytest.raises(treefold.InputTooLarge, match="Let fn capture"):
        cluster.map_reduce(len, operator.add, edited_now_and_then(model, 100))


@pytest.mark.parametrize("endless", [itertools.count, lambda: (time.sleep(0.01) for _ in itertools.count())])
def test_the_timeout_covers_drawing_the_items(cluster, endless):
    with pytest.raises(treefold.JobTimeout, match="iterator"):
        cluster.map_reduce(abs, operator.add, endless(), timeout=0.1)


def test_a_class_whose_module_is_not_imported_yet():
    program = """
import numpy as np, treefold
shots = np.ones(4, [("weight", "f4")]).view(np.recarray)
with treefold.Cluster.local(1, 1) as cluster:
    assert cluster.map_reduce(lambda i: isinstance(shots, np.recarray) * shots[i].weight, max, range(4)) == 1
"""
    subprocess.run([sys.executable, "-c", program], check=True)


@pytest.mark.parametrize("loss", ["graph", "hook", "accumulating hook"])
@pytest.mark.parametrize("where", ["closure", "module", "item"])
def test_a_tensor_that_would_lose_something_is_refused(cluster, write_module, loss, where):
    pytest.importorskip("torch")
    text = {
        "graph": "return 2 * leaf",
        "hook": "leaf.register_hook(torch.neg); return leaf",
        "accumulating hook": "leaf.register_post_accumulate_grad_hook(print); return leaf",
    }[loss]
    write_module(
        "earth.py", f"import torch\ndef make():\n leaf = torch.ones(2, requires_grad=True)\n {text}\nvelocity = make()"
    )
    import earth

    velocity = earth.make()
    fn, items = {
        "closure": (lambda i: velocity.sum().item(), range(1)),
        "module": (lambda i: earth.velocity.sum().item(), range(1)),
        "item": (len, [velocity]),
    }[where]
    with pytest.raises(treefold.NotSerializable, match=f"would lose (the|its gradient) {loss.split()[-1]}"):
        cluster.map_reduce(fn, max if loss == "graph" and where != "item" else operator.add, items)  # A sum keeps it.


def distribution(prefix, name, **files):
    (info := prefix / "lib" / "python3" / "site-packages" / f"{name}-1.dist-info").mkdir(parents=True)
    for file, text in (files | {"METADATA": f"Name: {name}\nVersion: 1"}).items():
        (info / file).write_text(text)
    return importlib.metadata.PathDistribution(info)


@pytest.mark.parametrize(("mark", "is_own"), [(".spack", False), ("easybuild", False), ("bin", True)])
def test_what_an_installer_built_from_a_folder_is_a_library(tmp_path, mark, is_own):
    (tmp_path / mark).mkdir()
    installed = distribution(tmp_path, "solver", **{"direct_url.json": json.dumps({"dir_info": {}})})
    assert packages._is_own(installed) == is_own


@pytest.mark.parametrize(("path", "counts"), [("treefold/a.so", False), ("treefold/a.py", True), ("numpy/a.so", True)])
def test_our_compiled_file_is_no_part_of_a_build(tmp_path, path, counts):
    records = (f"treefold/b.py,sha256=0,1\n{path},sha256={each},1" for each in "AB")
    builds = {build_of(distribution(tmp_path / str(k), "any", RECORD=each)) for k, each in enumerate(records)}
    assert len(builds) == 1 + counts


def test_a_release_that_the_table_does_not_fit_fails_only_where_it_is_used(cluster, monkeypatch):
    monkeypatch.setitem(sys.modules, "astropy.cosmology", types.ModuleType("astropy.cosmology"))
    assert cluster.map_reduce(abs, operator.add, range(4)) == 6
    with pytest.raises(treefold.EnvironmentMismatch, match=r"astropy\.cosmology"):
        settings.apply_settings(settings.capture_settings(), ["astropy.cosmology"])


def test_a_files_stamp_outlasts_other_mounts_of_its_export(tmp_path, monkeypatch):
    (file := tmp_path / "model").touch()
    monkeypatch.setattr(file_stamps, "_MOUNTS", mounts := tmp_path / "mounts")
    stamps = set()
    device = f"{os.major(file.stat().st_dev)}:{os.minor(file.stat().st_dev)}"
    for users in (["aaron", "me"], ["me"]):
        mounts.write_text("".join(f"9 1 {device} / /home/{each} rw - nfs4 filer:/home/{each} rw\n" for each in users))
        stamps.add(file_stamps.stamp_at(bytes(file)))
    assert len(stamps) == 1
    assert stamps.pop().startswith("nfs4 filer ")


def test_variables_that_the_program_set_are_not_among_the_cached_inputs(packed, cluster, monkeypatch):
    monkeypatch.setenv("SURVEY_TOKEN", secret := os.urandom(8).hex())
    fn = functools.partial(lambda name, _: os.environ[name], "SURVEY_TOKEN")
    assert not any(secret.encode() in bytes(each) for each in packed(fn, max, range(2)).inputs.buffers)
    assert cluster.map_reduce(fn, max, range(2)) == secret
