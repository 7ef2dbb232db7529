"""astropy's `WCS`. Its own pickle is a FITS header, which rounds its numbers and rewrites its matrix."""

import contextlib
import importlib
import pickle
import re
import warnings
from typing import Any

import numpy as np

_MATRICES, _DEFAULT_MATRIX = ("pc", "cd", "crota"), "default matrix"
_FIELDS = [
    "alt",
    "bepoch",
    "cdelt",
    "cel_offset",
    "cname",
    "colax",
    "colnum",
    "cperi",
    "crder",
    "crpix",
    "crval",
    "csyer",
    "ctype",
    "cunit",
    "czphs",
    "dateavg",
    "datebeg",
    "dateend",
    "dateobs",
    "dateref",
    "equinox",
    "jepoch",
    "latpole",
    "lonpole",
    "mjdavg",
    "mjdbeg",
    "mjdend",
    "mjdobs",
    "mjdref",
    "name",
    "obsgeo",
    "obsorbit",
    "plephem",
    "radesys",
    "restfrq",
    "restwav",
    "specsys",
    "ssysobs",
    "ssyssrc",
    "telapse",
    "timedel",
    "timeoffs",
    "timepixr",
    "timesys",
    "timeunit",
    "timrder",
    "timsyer",
    "trefdir",
    "trefpos",
    "tstart",
    "tstop",
    "velangl",
    "velosys",
    "velref",
    "xposure",
    "zsource",
]
_AUXILIARY = [
    "rsun_ref",
    "dsun_obs",
    "crln_obs",
    "hgln_obs",
    "hglt_obs",
    "a_radius",
    "b_radius",
    "c_radius",
    "bdis_obs",
    "blon_obs",
    "blat_obs",
]
_TABLES = ("cpdis1", "cpdis2", "det2im1", "det2im2")
_PIXELS = np.array([[1.0], [37.3], [911.7]])


def reduce_wcs(wcs: Any) -> Any:
    """As its fields. A header serves only for the distortions that wcslib keeps out of Python's reach."""
    module, core = importlib.import_module("astropy.wcs"), wcs.wcs
    core.set()  # Its own pickle does too, as does any use. It fills in defaults.
    with warnings.catch_warnings(action="ignore"):  # `cdelt` warns if `cd` overrides it.
        matrices = [name for name in _MATRICES if getattr(core, f"has_{name}")()]
        fields = {name: _plain(getattr(core, name)) for name in (*matrices, *_FIELDS) if hasattr(core, name)}
    if re.search(r"altlin: 0\b", str(core)):  # No matrix has been chosen, so a `cd` that is set later would count.
        fields[_DEFAULT_MATRIX] = fields.pop("pc")
    options = {"naxis": core.naxis} | ({"preserve_units": True} if getattr(wcs, "_preserve_units", False) else {})
    auxiliary = {name: each for name in _AUXILIARY if (each := getattr(core.aux, name, None)) is not None}
    recipe = [None, options, fields, auxiliary, core.get_pv(), core.get_ps()]
    if not _rebuilds(recipe, core):
        recipe[0] = core.to_header(module.WCSHDO_all | module.WCSHDO_P17).encode()
        if not _rebuilds(recipe, core):
            raise pickle.PicklingError("a copy of this WCS would give other coordinates. Make it inside fn.")
    sip = wcs.sip and [_plain(getattr(wcs.sip, name)) for name in ("a", "b", "ap", "bp", "crpix")]
    tables = [each and (each.data, each.crpix, each.crval, each.cdelt) for each in (getattr(wcs, n) for n in _TABLES)]
    state = {name: each for name, each in vars(wcs).items() if not name.endswith("_cache")}
    return _wcs, (type(wcs), recipe, sip, [each and [*map(_plain, each)] for each in tables]), state


def _plain(field: Any) -> Any:
    """Its arrays and lists are views of C's memory."""
    if isinstance(field, np.ndarray):
        return field.copy()
    return [*field] if type(field).__name__.endswith("ListProxy") else field


def _rebuilds(recipe: list[Any], core: Any) -> bool:
    def coordinates(each: Any) -> bytes:
        return bytes(each.p2s(_PIXELS + core.crpix, 1)["world"].tobytes())

    with contextlib.suppress(Exception):
        return not core.naxis or coordinates(_core(*recipe)) == coordinates(core)
    return False


def _core(header: bytes | None, options: Any, fields: Any, auxiliary: Any, values: Any, texts: Any) -> Any:
    kind = importlib.import_module("astropy.wcs").Wcsprm
    if header:
        others = {name: each for name, each in options.items() if name != "naxis"}
        core = kind(header, key=fields["alt"], relax=True, warnings=False, **others)
        core.set()  # It turns TPV's coefficients into a distortion.
    else:
        core = kind(**options)
    with warnings.catch_warnings(action="ignore"):
        for name, value in fields.items():
            if name == _DEFAULT_MATRIX:
                core.pc[:] = value
            else:
                setattr(core, name, value)
    for name in _MATRICES:
        if name not in fields and _DEFAULT_MATRIX not in fields and getattr(core, f"has_{name}")():
            delattr(core, name)
    for name, value in auxiliary.items():
        setattr(core.aux, name, value)
    if not header:  # That has them.
        core.set_pv(values)
        core.set_ps(texts)
    core.set()
    return core


def _wcs(kind: Any, recipe: list[Any], sip: Any, tables: list[Any]) -> Any:
    module, wcs = importlib.import_module("astropy.wcs"), kind.__new__(kind)
    tables = [each and module.DistortionLookupTable(*each) for each in tables]
    module.WCSBase.__init__(wcs, sip and module.Sip(*sip), (*tables[:2],), _core(*recipe), (*tables[2:],))
    return wcs
