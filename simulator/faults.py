"""Each kind of fault. A function strikes, and returns what would mend it if anything does."""

from collections.abc import Callable
from typing import TYPE_CHECKING

from .driver import Driver
from .network import Host, Machine
from .run import Cancelled
from .scenario import DRIVER_FAULTS, Fault

if TYPE_CHECKING:
    from .world import World

Mend = Callable[[], None] | None


def strike(world: "World", fault: Fault) -> None:
    world.trace("fault", "strikes", fault)
    machines = [world.machines[index] for index in fault.nodes]
    if fault.kind in DRIVER_FAULTS:
        job, spec = list(world.specs.items())[fault.job]
        mends = [_strike_driver(world, fault.kind, world.drivers[spec.driver], job)]
    elif fault.kind in ("partition", "isolate", "reach_only_driver", "cut_pair"):
        mends = [_cut(world, fault.kind, frozenset(machines))]
    else:
        mends = [_strike_node(world, fault.kind, machine) for machine in machines if machine.host]
    for mend in mends:
        if mend and fault.lasts_s is not None:
            world.clock.after(fault.lasts_s, world.while_jobs_run, mend)


def heal(world: "World", machines: list[Machine]) -> None:
    """Mend these nodes and every driver that lives, and let them all reach each other."""
    world.trace("fault", "heals", [machine.address for machine in machines])
    world.network.healed = frozenset([*machines, *(driver.machine for driver in world.drivers.values())])
    for driver in world.drivers.values():
        driver.resume()
    for machine in machines:
        world.boot(machine)
        machine.link_slowdown = machine.cpu_slowdown = 1.0
        machine.host.resume()
        machine.host.workers.doomed.clear()
        machine.host.workers.release_hung()


def _strike_node(world: "World", kind: str, machine: Machine) -> Mend:
    node, random = machine.host, world.random
    match kind:
        case "kill" | "power_off":
            machine.powered = kind == "kill"
            node.kill()
            return lambda: world.boot(machine)
        case "pause":
            return _pause(node)
        case "slow_node" | "slow_link":
            setting = "cpu_slowdown" if kind == "slow_node" else "link_slowdown"
            setattr(machine, setting, random.choice([3, 10, 20]))
            return lambda: setattr(machine, setting, 1.0)
        case "hang_map" | "hang_merge":
            node.workers.hanging += [kind.removeprefix("hang_")] * random.choice([1, 1, node.spec.workers])
            return node.workers.release_hung
        case "crash_merge" if machine is world.machines[0]:
            # A third would rightly take the node out of the job, and it is the one that has to survive.
            if world.crashes.total() + len(node.workers.doomed) < 2:
                node.workers.doomed.append("merge")
        case "crash_map" | "crash_merge":
            node.workers.doomed += [kind.removeprefix("crash_")] * random.choice([1, 1, 2, 3])
        case "break_control":
            for control in list(node.controls):
                random.choice([control, control.other]).abort()
        case "break_transfers":
            machine.resets += 1
    return None


def _strike_driver(world: "World", kind: str, driver: Driver, job: str) -> Mend:
    if not driver.alive:
        return None
    if kind == "pause_driver":
        return _pause(driver)
    if kind != "cancel":
        driver.machine.powered = kind == "kill_driver"
        driver.kill()
        world.abandon_jobs_of(driver)
    elif run := driver.runs.get(job):
        driver.after(0, run.end, Cancelled())
    return None


def _pause(host: Host) -> Mend:
    host.paused = True
    return host.resume


def _cut(world: "World", kind: str, some: frozenset[Machine]) -> Mend:
    nodes, drivers = frozenset(world.machines), frozenset(driver.machine for driver in world.drivers.values())
    others = {
        "partition": (nodes | drivers) - some,
        "isolate": nodes | drivers,
        "reach_only_driver": nodes,
        "cut_pair": frozenset([world.random.choice([*world.machines, world.drivers[0].machine])]),
    }[kind]
    world.network.cuts.append((some, others))
    return lambda: world.network.cuts.remove((some, others))
