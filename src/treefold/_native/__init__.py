"""The loops over memory that numpy cannot do in one pass, or not without the GIL. `kernels.pyi` describes them."""
