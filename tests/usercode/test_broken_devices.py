"""A GPU that an item has broken counts as a crash. The driver here is made up, and errors stick as CUDA's do."""

import ctypes
import operator
import shutil
import subprocess

import pytest

import treefold

DRIVER = """
static int error;
void launch(int is_bad) { if (is_bad) error = 700; }
int cuCtxSynchronize(void) { return error; }
int cuGetErrorString(int code, const char **text) { *text = "an illegal memory access"; return 0; }
int cuDeviceGetCount(int *count) { *count = 1; return 0; }
int cuDevicePrimaryCtxGetState(int device, int *flags, int *is_active) { *is_active = 1; return 0; }
""" + "".join(
    f"int cu{name}() {{ return 0; }}"
    for name in "DeviceGet DevicePrimaryCtxRetain DevicePrimaryCtxRelease_v2 CtxPushCurrent_v2 CtxPopCurrent_v2".split()  # noqa: SIM905
)


@pytest.fixture(scope="module")
def driver(tmp_path_factory):
    if not shutil.which("cc"):
        pytest.skip("there is no C compiler")
    path = tmp_path_factory.mktemp("driver") / "libcuda.so.1"
    command = ["cc", "-shared", "-fPIC", "-Wl,-soname,libcuda.so.1", "-xc", "-", "-o", path]
    subprocess.run(command, input=DRIVER, text=True, check=True)
    return str(path)


@pytest.fixture(scope="module")
def cluster():
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("CUDA_VISIBLE_DEVICES", "0")
        with treefold.Cluster.local(workers=1) as cluster:
            yield cluster


def kernel(driver, waits):
    def fn(item):
        (cuda := ctypes.CDLL(driver)).launch(item == 5)
        if waits and cuda.cuCtxSynchronize():
            raise RuntimeError("the library's own words")
        return 1 // (item != 9)

    return fn


@pytest.mark.parametrize("waits", [True, False])
def test_it_costs_only_its_item_and_nothing_of_the_next_job(cluster, driver, waits):
    fn, options = kernel(driver, waits), {"gpus_per_worker": 1, "on_error": lambda *_: 0}
    with pytest.warns(UserWarning, match=r"(?s)failed: 5, 9\..*WorkerCrashed.*item 9: ZeroDivisionError"):
        assert cluster.map_reduce(fn, operator.add, range(40), **options) == 38
    assert cluster.map_reduce(fn, operator.add, range(100, 140), **options) == 40


@pytest.mark.parametrize("waits", [True, False])
def test_the_error_names_the_item(cluster, driver, waits):
    with pytest.raises(treefold.WorkerCrashed, match="illegal memory access") as caught:
        cluster.map_reduce(kernel(driver, waits), operator.add, range(9), gpus_per_worker=1)
    assert caught.value.item_index == 5
    assert ("own words" in str(caught.value)) == waits
