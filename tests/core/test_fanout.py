from collections import Counter

from generated import for_all
from hypothesis import strategies as st

from treefold._core.blocks import TREES
from treefold._core.job.fanout import choose_sources
from treefold._core.messages import DRIVER

NODES = [f"node{index:02}" for index in range(24)]
roles = st.dictionaries(st.sampled_from(NODES), st.sampled_from(["relay", "relay", "late", "slow"]), min_size=1)
cuts = st.sets(st.frozensets(st.sampled_from(NODES), min_size=2, max_size=2), max_size=60)


def sources_for(role_of, cut_pairs):
    groups = ([node for node in role_of if role_of[node] == role] for role in ("relay", "late", "slow"))
    return choose_sources(*groups, lambda node, source: {node, source} in cut_pairs)


@for_all(st.integers(1, 1000))
def test_on_a_healthy_cluster_nobody_sends_more_than_one_copy(size):
    sources = sources_for({f"{index:04}": "relay" for index in range(size)}, set())
    half_copies = Counter(source for pair in sources.values() for source in pair)
    assert len(sources) == size
    assert max(half_copies.values()) <= 2


@for_all(roles, cuts)
def test_every_node_has_sources_that_it_can_reach_and_that_are_not_slow(role_of, cut_pairs):
    sources = sources_for(role_of, cut_pairs)
    assert sources.keys() == role_of.keys()
    for node, pair in sources.items():
        for source in pair:
            assert source == DRIVER or (role_of[source] != "slow" and {node, source} not in cut_pairs)


@for_all(roles, cuts, roles, cuts)
def test_no_node_waits_for_itself_even_when_jobs_share_a_fetch(roles_a, cuts_a, roles_b, cuts_b):
    """Nodes may follow either job's sources, or those of one job before and after a failure."""
    for tree in TREES:
        upstream = {}
        for sources in (sources_for(roles_a, cuts_a), sources_for(roles_b, cuts_b)):
            for node, pair in sources.items():
                upstream.setdefault(node, set()).add(pair[tree])
        fed = {DRIVER}
        for _ in NODES:
            fed |= {node for node, its_sources in upstream.items() if its_sources <= fed}
        assert fed == {DRIVER, *upstream}
