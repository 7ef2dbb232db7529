"""A pydantic model works though a field that is never filled names a model with a default that differs by process."""

from _module import CONTROL, compare, module

DEFAULT = "(0.0, 1.0)" if CONTROL else "(0.0, time.time())"
config = module(
    "config",
    f"""
import time, pydantic
class Provenance(pydantic.BaseModel):
    period: tuple = {DEFAULT}
class Config(pydantic.BaseModel):
    gain: int = 2
    provenance: Provenance | None = None
def scaled(i):
    return Config().gain * i
""",
)
compare(config.scaled, range(8))
