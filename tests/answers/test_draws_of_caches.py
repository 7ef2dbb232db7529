"""Each worker's first item fills a cache, so a fill that draws must reach neither the value nor that item's draws."""

from program_tables import table

import treefold


def program(fill, item, decorator="cache"):
    return f"""
class Holder:
    @functools.{decorator}
    def made(self, *key):
        {fill}
holder = Holder()
def fn(i):
    {item}
"""


NET = "weights = np.random.rand(3); weights[:] = 1; return weights"
OWN_SEED = "np.random.seed(7); return np.random.rand(3)"
SEEDED = "np.random.seed(i); "
DRAWS_AFTER = "return [holder.made().sum() + np.random.rand()]"
REFUSED = {
    "keeps a number": program("return np.random.rand()", SEEDED + "return [holder.made()]"),
    "keeps an array": program("return np.random.rand(3)", SEEDED + "return [*holder.made()]"),
    "keeps a choice": program("return [np.random.randint(2)]", SEEDED + "return [*holder.made()]"),
    "keeps it in a closure": program("x = np.random.rand(); return lambda: x", SEEDED + "return [holder.made()()]"),
    "keeps it and puts the state back": program(
        "state, x = np.random.get_state(), np.random.rand(3); np.random.set_state(state); return x",
        SEEDED + "return [*holder.made()]",
    ),
    "moves the item's draws": program(NET, SEEDED + DRAWS_AFTER),
    "seeds over the item's seed": program(OWN_SEED, SEEDED + DRAWS_AFTER),
    "property": program(NET, SEEDED + DRAWS_AFTER.replace("made()", "made"), "cached_property"),
}
RIGHT = {
    "draws nothing": program("return np.ones(3)", SEEDED + DRAWS_AFTER),
    "keeps nothing, after the item's draws": program(NET, SEEDED + "return [np.random.rand() + holder.made().sum()]"),
    "seeds before the item does": program(OWN_SEED, "holder.made(); " + SEEDED + DRAWS_AFTER),
    "seeds and puts the state back": program(
        "state = np.random.get_state(); np.random.seed(7); x = np.random.rand(3); np.random.set_state(state); return x",
        SEEDED + DRAWS_AFTER,
    ),
    "another generator": program("random.seed(7); return np.full(3, random.random())", SEEDED + DRAWS_AFTER),
    "an entry for each item": program("return np.random.rand()", SEEDED + "return [holder.made(i)]"),
    "filled before the job": program(NET, SEEDED + DRAWS_AFTER) + "holder.made()",
}
NETWORK = """
# needs: torch
import torch
weights = torch.nn.Linear(2, 1).state_dict()
@functools.cache
def net():
    made = torch.nn.Linear(2, 1)
    made.load_state_dict(weights)
    return made
def fn(i):
    torch.manual_seed(i)
    noise = torch.randn(2)
    return [net()(noise).item()]
"""


@table(REFUSED)
def test_a_fill_that_would_follow_the_schedule_is_refused(check, program):
    check.refused(program, treefold.ImpureFunction, "Filling the cache of `(Holder.)?made`")


@table(RIGHT)
def test_any_other_gives_the_loops_answer(check, program):
    check.same(program)


@table({"network": NETWORK})
def test_a_network_whose_weights_are_loaded_keeps_no_draw(script, program):
    script(program)
