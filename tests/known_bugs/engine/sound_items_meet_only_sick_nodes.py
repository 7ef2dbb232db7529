"""Most items are bad, and the few sound ones are tried on two sick nodes of three. --control: none is sick."""

import dataclasses
import sys

from simulator.scenario import draw
from simulator.world import World

scenario = draw(91881)
World(dataclasses.replace(scenario, faults=[]) if "--control" in sys.argv else scenario).play()
