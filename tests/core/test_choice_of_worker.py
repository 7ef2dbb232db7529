"""Which of a node's idle workers gets a task."""

from tests.core.test_sharing_a_node import Node


def test_a_worker_that_has_mapped_goes_before_one_that_has_only_merged():
    node = Node(1)
    node.submit("job", "user")
    node.decide()
    [run], workers, job = node.runs, node.scheduler.workers, node.scheduler.jobs["job"]
    mapper, merger = workers.all[run.worker], workers.add(job, (), 1.0)
    workers.rest(mapper, 2.0)
    workers.rest(merger, 3.0)
    assert workers.warm_for(job) is mapper
