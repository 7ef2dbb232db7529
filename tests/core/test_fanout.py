from collections import Counter

import pytest
from generated import for_all
from hypothesis import strategies as st

from treefold._engine.core.blocks import TREES
from treefold._engine.core.job.fanout import Node, choose_sources
from treefold._engine.core.messages import DRIVER

NODES = [f"node{index:02}" for index in range(24)]
roles = st.dictionaries(st.sampled_from(NODES), st.sampled_from(["relay", "relay", "late", "slow"]), min_size=1)
cuts = st.sets(st.frozensets(st.sampled_from(NODES), min_size=2, max_size=2), max_size=60)


rack_sizes = st.sampled_from([0, 1, 2, 3, 5, 20])


def sources_for(role_of, cut_pairs, rack_size=0, ready=()):
    racks = {node: str(int(node[4:]) // rack_size) if rack_size else "" for node in sorted(role_of)}
    nodes = [Node(node, rack, role_of[node], node in ready) for node, rack in racks.items()]
    return choose_sources(nodes, lambda node, source: {node, source} in cut_pairs)


def healthy(size, rack_size):
    return sources_for({f"node{index:04}": "relay" for index in range(size)}, set(), rack_size)


def busiest_uplink(sources, rack_size):
    """In copies of the inputs. The driver is beside the racks."""
    halves = Counter()
    for node, pair in sources.items():
        for source in pair:
            if (rack := int(node[4:]) // rack_size) != (other := source and int(source[4:]) // rack_size):
                halves.update([(rack, "in"), (other, "out")])
    return max(halves.values()) / 2


def hops(sources):
    def above(node, tree):
        return 0 if node == DRIVER else 1 + above(sources[node][tree], tree)

    return max(above(node, tree) for node in sources for tree in TREES)


@pytest.mark.parametrize(("size", "rack_size", "most_hops"), [(60, 20, 8), (300, 38, 13), (1000, 32, 17)])
def test_one_copy_crosses_a_known_uplink(size, rack_size, most_hops):
    assert busiest_uplink(healthy(size, rack_size), rack_size) == 1
    assert hops(healthy(size, rack_size)) <= most_hops


@pytest.mark.parametrize(("size", "most_copies", "most_hops"), [(60, 3.5, 9), (300, 5.5, 14), (1000, 7, 17)])
def test_few_copies_cross_an_unknown_uplink(size, most_copies, most_hops):
    sources = healthy(size, 0)
    assert max(busiest_uplink(sources, rack_size) for rack_size in range(8, 49)) <= most_copies
    assert hops(sources) <= most_hops


@for_all(st.integers(1, 1000), rack_sizes)
def test_on_a_healthy_cluster_nobody_sends_more_than_one_copy(size, rack_size):
    sources = healthy(size, rack_size)
    half_copies = Counter(source for pair in sources.values() for source in pair)
    assert len(sources) == size
    assert max(half_copies.values()) <= 2


@for_all(roles, cuts, rack_sizes)
def test_every_node_has_sources_that_it_can_reach_and_that_are_not_slow(role_of, cut_pairs, rack_size):
    sources = sources_for(role_of, cut_pairs, rack_size)
    assert sources.keys() == role_of.keys()
    for node, pair in sources.items():
        for source in pair:
            assert source == DRIVER or (role_of[source] != "slow" and {node, source} not in cut_pairs)


@for_all(roles, cuts, roles, cuts, rack_sizes)
def test_no_node_waits_for_itself_even_when_jobs_share_a_fetch(roles_a, cuts_a, roles_b, cuts_b, rack_size):
    """Nodes may follow either job's sources, or those of one job before and after a failure."""
    for tree in TREES:
        upstream = {}
        for sources in (sources_for(roles_a, cuts_a, rack_size), sources_for(roles_b, cuts_b, rack_size)):
            for node, pair in sources.items():
                upstream.setdefault(node, set()).add(pair[tree])
        fed = {DRIVER}
        for _ in NODES:
            fed |= {node for node, its_sources in upstream.items() if its_sources <= fed}
        assert fed == {DRIVER, *upstream}


def test_nodes_that_join_a_running_job_cost_the_driver_nothing_and_form_no_chain():
    nodes = [f"node{index:04}" for index in range(300)]
    role_of = dict.fromkeys(nodes, "late") | dict.fromkeys(nodes[100:120], "relay")
    sources = sources_for(role_of, set(), 30, ready=nodes[100:120])
    assert all(DRIVER not in sources[node] for node in nodes if role_of[node] == "late")
    assert hops(sources | dict.fromkeys(nodes[100:120], (DRIVER, DRIVER))) <= 14
