"""The patterns of `ignore_files=`, and the check of `checkpoint=`."""

import operator
from pathlib import Path

import pytest

import treefold
from treefold._shipping.pack.ignored_files import IgnoredFiles


@pytest.mark.parametrize(
    ("pattern", "matched", "other"),
    [
        ("logs/*", "logs/a/1.txt", "logs2/1.txt"),
        ("logs/", "logs/1.txt", "logs.txt"),
        (Path("./rows.csv"), "rows.csv", "out/rows.csv"),
        ("*.log", "out/a.log", "../a.log"),
        ("../shot_?", "../shot_1/u.npy", "../shot_12"),
        ("link/*.npy", "real/1.npy", "1.npy"),
        ("/*.tmp", "../a.tmp", "a.npy"),
    ],
)
def test_what_a_pattern_matches(pattern, matched, other, tmp_path, monkeypatch):
    (folder := tmp_path / "run[1]").mkdir()
    (folder / "link").symlink_to("real")
    monkeypatch.chdir(folder)
    ignored = IgnoredFiles.of([pattern])
    assert ignored.matches(str(Path(matched).resolve()))
    assert not ignored.matches(str(Path(other).resolve()))


@pytest.mark.parametrize("patterns", ["logs/*", True, None, [""], [b"logs"], [3], ["a\0"]])
def test_anything_but_a_list_of_patterns_is_refused(patterns):
    with pytest.raises(TypeError, match="ignore_files must be a list of patterns"):
        treefold.map_reduce(abs, operator.add, range(4), ignore_files=patterns)


@pytest.mark.parametrize("url", ["https://host/run", Path("gs://bucket/run"), "file:///tmp/run", "simplecache::s3://b"])
def test_a_url_is_no_checkpoint(url, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    with pytest.raises(ValueError, match="neither a folder nor the URL of an object store"):
        treefold.map_reduce(abs, operator.add, range(4), checkpoint=url)
    assert not [*tmp_path.glob("*:*")]
