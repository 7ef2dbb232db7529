"""What the caller has registered with a library, or has made it forget, holds for workers too."""

from program_tables import table

ACCESSOR = """
# needs: {0}
# file: geo.py
import {0}
@{0}.{1}("geo")
class Geo:
    def __init__(self, data):
        self.data = data
    def depth(self, row):
        return int(self.data["z"][row]) * FEET
FEET = 1
# main
import geo, {0}
geo.FEET, wells = 3, {0}.{2}(dict(z=np.arange(COUNT)))
fn = lambda row: wells.geo.depth(row)
"""
PROGRAMS = {
    "pandas accessor": ACCESSOR.format("pandas", "api.extensions.register_dataframe_accessor", "DataFrame"),
    "xarray accessor": ACCESSOR.format("xarray", "register_dataset_accessor", "Dataset"),
    "hdf5plugin under xarray": """
        # needs: xarray h5netcdf hdf5plugin
        import hdf5plugin, xarray
        model = xarray.Dataset({"v": (("x", "z"), np.ones((COUNT, 5000)))})
        model.to_netcdf("model.nc", engine="h5netcdf", encoding={"v": dict(hdf5plugin.Bitshuffle())})
        model = xarray.open_dataset("model.nc", engine="h5netcdf")
        fn = lambda row: int(model.v[row].sum())
    """,
    "sympy's cache": """
        # needs: sympy
        import sympy
        class Response(sympy.Function):
            @classmethod
            def eval(cls, x):
                return x * gain
        def program(run):
            global gain
            sums = []
            for gain in (1, 2, 3):
                sympy.core.cache.clear_cache()
                sums.append(run(lambda i: int(Response(1 + i % 2)), operator.add, range(COUNT)))
            return sums
    """,
    "linecache": """
        import linecache
        def program(run):
            sums = []
            for gain in (1, 2, 3):
                pathlib.Path("table.txt").write_text(f"{gain}\\n" * COUNT)
                linecache.clearcache()
                sums.append(run(lambda i: int(linecache.getline("table.txt", i + 1)), operator.add, range(COUNT)))
            return sums
    """,
}


@table(PROGRAMS)
def test_a_library_is_as_in_the_caller(script, program):
    script(program)
