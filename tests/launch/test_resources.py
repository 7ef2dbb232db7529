import os

import pytest

from treefold._launch.resources import available_cores, available_memory

HOST_CORES = 192
HOST_MEMORY = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")


@pytest.fixture
def machine(tmp_path, monkeypatch):
    """Writes files under a made-up /proc/self, in which ROOT stands for that folder, and returns (cores, memory)."""
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: set(range(HOST_CORES)))

    def measure(files):
        for name, text in files.items():
            (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
            (tmp_path / name).write_text(text.replace("ROOT", str(tmp_path)) + "\n")
        return available_cores(tmp_path), available_memory(tmp_path)

    return measure


def test_without_cgroups_the_host_is_the_limit(machine):
    assert machine({}) == (HOST_CORES, HOST_MEMORY)


def test_version_2_takes_the_tightest_ancestor(machine):
    files = {
        "cgroup": "0::/job/step",
        "mountinfo": "30 25 0:26 / ROOT/v2 rw shared:4 - cgroup2 cgroup2 rw",
        "v2/job/cpu.max": "150000 100000",
        "v2/job/memory.max": "1000000",
        "v2/job/step/cpu.max": "max 100000",
        "v2/job/step/memory.max": "2000000",
        "v2/other/memory.max": "1",
    }
    assert machine(files) == (2, 1_000_000)


def test_version_1_in_a_container_that_sees_only_its_own_group(machine):
    files = {
        "cgroup": "5:cpuset:/\n4:memory:/docker/a\n3:cpu,cpuacct:/docker/a\n0::/",
        "mountinfo": "1 0 0:1 /docker/a ROOT/cpu ro - cgroup cgroup rw,cpu,cpuacct\n"
        "2 0 0:2 /docker/a ROOT/memory ro - cgroup cgroup rw,memory",
        "cpu/cpu.cfs_quota_us": "400000",
        "cpu/cpu.cfs_period_us": "100000",
        "memory/memory.limit_in_bytes": "3000000",
    }
    assert machine(files) == (4, 3_000_000)


def test_version_1_with_a_limit_on_a_parent_that_is_hidden(machine):
    files = {
        "cgroup": "4:memory:/task/container",
        "mountinfo": "2 0 0:2 /task/container ROOT/memory ro - cgroup cgroup rw,memory",
        "memory/memory.limit_in_bytes": "9223372036854771712",
        "memory/memory.stat": "rss 1\nhierarchical_memory_limit 3000000\nhierarchical_memsw_limit 4000000",
    }
    assert machine(files) == (HOST_CORES, 3_000_000)


def test_a_group_whose_name_is_escaped_in_the_table_of_mounts(machine):
    files = {
        "cgroup": r"1:cpu,memory:/machine.slice/my\x2djob.scope",
        "mountinfo": r"1 0 0:1 /machine.slice/my\134x2djob.scope ROOT/v\0401 rw - cgroup cgroup rw,cpu,memory",
        "v 1/cpu.cfs_quota_us": "200000",
        "v 1/cpu.cfs_period_us": "100000",
        "v 1/memory.limit_in_bytes": "3000000",
    }
    assert machine(files) == (2, 3_000_000)


def test_version_1_without_limits(machine):
    files = {
        "cgroup": "1:cpu,memory:/",
        "mountinfo": "1 0 0:1 / ROOT/v1 rw - cgroup cgroup rw,cpu,memory",
        "v1/cpu.cfs_quota_us": "-1",
        "v1/cpu.cfs_period_us": "100000",
        "v1/memory.limit_in_bytes": "9223372036854771712",
    }
    assert machine(files) == (HOST_CORES, HOST_MEMORY)


@pytest.mark.parametrize(
    ("name", "value", "memory"),
    [("PER_NODE", "100", 100 << 20), ("PER_CPU", "100", 300 << 20), ("PER_NODE", "0", HOST_MEMORY)],
)
def test_a_slurm_allocation_counts_where_nothing_enforces_it(machine, monkeypatch, name, value, memory):
    monkeypatch.setenv("SLURM_CPUS_ON_NODE", "3")
    monkeypatch.setenv(f"SLURM_MEM_{name}", value)
    assert machine({}) == (3, memory)
