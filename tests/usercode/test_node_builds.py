"""What the driver knows of its nodes' software."""

import asyncio
from types import SimpleNamespace

from treefold._driver.builds import NodeBuilds
from treefold._engine.wire.protocol import Versions, WorkersPython
from treefold._system.machine import core_versions


def test_an_answer_from_before_an_install_does_not_settle_a_later_job():
    python, questions, builds = WorkersPython(b"python", "", is_shared=True), [], NodeBuilds()
    facts = SimpleNamespace(node="a", versions=core_versions(), python=python)
    link = SimpleNamespace(facts=facts, control=True, silent=False, send=questions.append)

    async def answer(question, versions):
        builds.heard(link, Versions(versions, python, "", question.asked_at))
        for _ in range(10):
            await asyncio.sleep(0)

    async def two_jobs():
        builds.ask([link], [])
        second = asyncio.create_task(builds.wait_for([link], [], {"gainlib": "1.0"}, None))
        await asyncio.sleep(0)
        await answer(questions[0], None)
        assert not second.done()
        await answer(questions[1], core_versions() | {"gainlib": "1.0"})
        assert second.done()

    asyncio.run(two_jobs())
