import operator
from functools import partial

import numpy as np
import pytest
from PIL import Image

import treefold
from testbed.cluster import BedCluster
from treefold._cli import main
from treefold._demo.kirchhoff import migrate_shot, plan_survey
from treefold._demo.traveltimes import travel_times
from treefold._demo.velocity import coarsening


def two_layers():
    velocity = np.full((80, 48), 2000, "<f4")
    velocity[:, 30:] = 2600
    return velocity


@pytest.fixture
def model(tmp_path):
    two_layers().tofile(tmp_path / "model.bin")
    return ["--model", str(tmp_path / "model.bin"), "--shape", "80", "48"]


def test_travel_times_in_uniform_rock_follow_straight_rays():
    times = travel_times(np.full((40, 40), 1 / 2000, "f"), 10.0, 2, 30)
    x, z = np.ogrid[-30:31, :40]
    np.testing.assert_allclose(times[7, :, 10:], (np.hypot(x, z) * 10 / 2000)[:, 10:], rtol=0.02)


def test_a_reflector_is_imaged_at_its_depth():
    survey = plan_survey(two_layers(), 20.0)
    image = treefold.serial_map_reduce(partial(migrate_shot, survey), operator.add, survey.shots)
    assert set(image[15:65].argmax(axis=1)) == {30}


def test_large_models_are_coarsened():
    assert [coarsening(shape) for shape in [(851, 176), (1700, 350), (13601, 2801), (5000, 20)]] == [1, 2, 15, 1]


def test_the_default_demo_matches_the_serial_bits_and_draws_a_picture(tmp_path, monkeypatch, capsys):
    monkeypatch.chdir(tmp_path)
    assert main(["demo", "--workers", "2"]) == 0
    assert "identical to the serial call's" in capsys.readouterr().out
    with Image.open("treefold-demo.png") as picture:
        assert np.asarray(picture.convert("L"))[-250:].std() > 20


def test_the_demo_on_a_running_cluster_with_throttled_links(model, testbed, tmp_path):
    nodes = BedCluster(testbed(hosts=4, mbit=100), tmp_path)
    assert (
        nodes.driver.run(main, ["demo", *model, "--cluster", nodes.address(1), "--output", str(tmp_path / "a.png")])
        == 0
    )
    assert "on 3 nodes" in nodes.driver.log.read_text()


def test_other_bits_fail_the_demo(model, tmp_path, monkeypatch, capsys):
    serial = treefold.serial_map_reduce
    monkeypatch.setattr(treefold, "serial_map_reduce", lambda *arguments: np.nextafter(serial(*arguments), np.inf))
    assert main(["demo", *model, "--nodes", "1", "--workers", "1", "--output", str(tmp_path / "out.png")]) == 1
    assert "DIFFERENT" in capsys.readouterr().out


@pytest.mark.parametrize(
    ("options", "message"),
    [
        (["--shape", "80", "47"], "15,360 bytes"),
        (["--shape", "480", "8"], "at least 16 cells"),
        (["--model", "missing.bin"], "missing.bin"),
        (["--model", "km.npy"], "check its units"),
        (["--spacing", "0"], "above 0"),
        (["--output", "missing/out.png"], "existing directory"),
    ],
)
def test_bad_options_are_named(model, options, message, tmp_path, monkeypatch, capsys):
    monkeypatch.chdir(tmp_path)
    np.save("km.npy", two_layers() / 1000)
    assert main(["demo", *model, *options]) == 1
    assert message in capsys.readouterr().err
