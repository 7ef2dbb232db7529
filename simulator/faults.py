"""Each kind of fault. A function strikes, and returns what would mend it if anything does."""

from collections.abc import Callable
from random import Random

from .cluster import Cluster
from .driver import Driver
from .network import Host, Machine
from .run import Cancelled
from .scenario import DEPARTURES, DRIVER_FAULTS, Churn, Fault

Mend = Callable[[], None] | None


def strike(world: Cluster, fault: Fault) -> None:
    world.trace("fault", "strikes", fault)
    machines = [world.machines[index] for index in fault.nodes]
    if fault.kind in (*DRIVER_FAULTS, "cut_driver"):
        job, spec = list(world.specs.items())[fault.job]
        mends = [_strike_driver(world, fault.kind, world.drivers[spec.driver], job)]
    elif fault.kind in DEPARTURES:
        mends = [_give_notice(world, fault, machine) for machine in machines if machine.host]
    elif fault.kind in ("partition", "isolate", "reach_only_driver", "cut_pair"):
        mends = [_cut(world, fault.kind, frozenset(machines))]
    else:
        mends = [_strike_node(world, fault.kind, machine, fault.slowdown) for machine in machines if machine.host]
    for mend in mends:
        if mend and fault.lasts_s is not None:
            world.clock.after(fault.lasts_s, world.while_jobs_run, mend)


def heal(world: Cluster, machines: list[Machine]) -> None:
    """Mend these nodes and every driver that lives, and let them all reach each other."""
    world.trace("fault", "heals", [machine.address for machine in machines])
    world.network.healed = frozenset([*machines, *(driver.machine for driver in world.drivers.values())])
    for driver in world.drivers.values():
        driver.machine.is_unplugged = False
        driver.resume()
    for machine in machines:
        world.boot(machine)
        machine.link_slowdown = machine.cpu_slowdown = 1.0
        machine.sickness, machine.loses_large_in, machine.loses_large_out = "", False, False
        machine.host.resume()
        machine.host.workers.doomed.clear()
        machine.host.workers.garbled, machine.garbles_all = 0, False
        machine.host.workers.release_hung()
        machine.host.release_stalled()


def keep_replacing(world: Cluster, churn: Churn) -> None:
    spot, random = world.machines[churn.lasting :], Random(f"{world.scenario.seed} turns")

    def wait() -> None:
        gap_s = churn.life_s / len(spot)
        world.clock.after(random.expovariate(1 / gap_s) if churn.is_random else gap_s, world.while_jobs_run, turn)

    def turn() -> None:
        if not world.healed:
            old = spot.pop(random.randrange(len(spot)) if churn.is_random else 0)
            world.trace("fault", "replaces", old.address)
            spot.append(world.add_machine(like=old))
            if (node := old.host) and churn.notice_s:
                _give_notice(world, Fault("evict", "map", 0, None, (), 0, churn.notice_s), old)
            elif node:
                _strike_node(world, "power_off", old)
            wait()

    wait()


def _strike_node(world: Cluster, kind: str, machine: Machine, slowdown: float = 0.0) -> Mend:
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
            setattr(machine, setting, slowdown or random.choice([3, 10, 20]))
            return lambda: setattr(machine, setting, 1.0)
        case "hang_map" | "hang_merge":
            node.workers.hanging += [kind.removeprefix("hang_")] * random.choice([1, 1, node.spec.workers])
            return node.workers.release_hung
        case "stall_add" | "stall_spill" | "stall_round":
            node.stalled.add(kind.removeprefix("stall_"))
            return node.release_stalled
        case "unkillable":
            node.workers.hanging.append("map")
            node.workers.are_hung_unkillable = True
            return node.workers.release_hung
        case "crash_always" | "raise_always":
            machine.times_fallen_sick += not machine.sickness
            machine.sickness = "crashes" if kind == "crash_always" else "errs"
            return lambda: setattr(machine, "sickness", "")
        case "gray_in" | "gray_out":
            setattr(machine, setting := kind.replace("gray", "loses_large"), True)
            return lambda: setattr(machine, setting, False)
        case "flap":
            return _repeat(world, lambda: _cut(world, "isolate", frozenset([machine])), 0.3, 3)
        case "restart_loop":
            return _repeat(world, lambda: machine.host and _strike_node(world, "kill", machine), 0.05, 6)
        case "crash_map" | "crash_merge":
            node.workers.doomed += [kind.removeprefix("crash_")] * random.choice([1, 1, 2, 3])
        case "garble":
            node.workers.garbled += random.choice([1, 2, 8])
        case "garble_always":
            machine.garbles_all = True
            return lambda: setattr(machine, "garbles_all", False)
        case "break_control":
            for control in list(node.controls):
                random.choice([control, control.other]).abort()
        case "break_transfers":
            machine.resets += 1
    return None


def _give_notice(world: Cluster, fault: Fault, machine: Machine) -> None:
    """It is killed if it is still there when the notice runs out. `lasts_s` after it has gone, another one starts."""
    node = machine.host

    def replace() -> None:
        if machine in world.network.healed:
            world.while_jobs_run(world.boot, machine)
        elif fault.kind == "evict":  # once its last word is out
            world.clock.after(0.1, lambda: machine.host or setattr(machine, "powered", False))
        elif fault.lasts_s is not None:
            world.clock.after(fault.lasts_s, world.while_jobs_run, world.boot, machine)

    def leave() -> None:
        node.scheduler.leave(world.clock.now, is_terminated=fault.kind != "drain")
        node.decide_soon()
        for worker in node.workers.processes.values() if fault.kind == "terminate_all" else ():
            if worker.task:
                node.workers.kill(worker.id)

    node.on_exit = replace
    node.after(0, leave)
    world.clock.after(fault.notice_s, lambda: node.alive and node.exit())


def _strike_driver(world: Cluster, kind: str, driver: Driver, job: str) -> Mend:
    if not driver.alive:
        return None
    if kind == "cut_driver":
        driver.machine.is_unplugged = True
        return lambda: setattr(driver.machine, "is_unplugged", False)
    if kind == "pause_and_reset_driver":
        driver.machine.resets += 1
        for control in list(driver.controls):
            control.abort()
    if kind.startswith("pause"):
        return _pause(driver)
    if kind != "cancel":
        driver.machine.powered = kind == "kill_driver"
        driver.kill()
        world.abandon_jobs_of(driver)
        return None
    driver.run(driver.submissions.stop_waiting, job)
    if run := driver.runs.get(job):
        driver.after(0, run.end, Cancelled())
    return None


def _repeat(world: Cluster, strike_once: Callable[[], Mend], least_s: float, most_s: float) -> Mend:
    """Strikes and mends in turn, until it is mended itself or the faults stop."""
    down_s, up_s = world.random.uniform(least_s, most_s / 2), world.random.uniform(least_s, most_s)
    stopped = []

    def again() -> None:
        if not (stopped or world.healed) and (mend := strike_once()):
            world.clock.after(down_s, world.while_jobs_run, mend)
            world.clock.after(down_s + up_s, again)

    again()
    return lambda: stopped.append(True)


def _pause(host: Host) -> Mend:
    host.paused = True
    return host.resume


def _cut(world: Cluster, kind: str, some: frozenset[Machine]) -> Mend:
    nodes, drivers = frozenset(world.machines), frozenset(driver.machine for driver in world.drivers.values())
    others = {
        "partition": (nodes | drivers) - some,
        "isolate": nodes | drivers,
        "reach_only_driver": nodes,
        "cut_pair": frozenset([world.random.choice([*world.machines, world.drivers[0].machine])]),
    }[kind]
    world.network.cuts.append((some, others))
    return lambda: world.network.cuts.remove((some, others))
