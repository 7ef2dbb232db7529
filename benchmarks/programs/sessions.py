"""Retail: visits and sales for each product, from a click log with one frame a day. Data frames in and out."""

import numpy as np
import pandas as pd


def summarise(clicks):
    clicks = clicks.sort_values(["user", "second"])
    gap = clicks.groupby("user")["second"].diff()
    clicks = clicks.assign(session=(gap.isna() | (gap > 1800)).cumsum())
    sessions = clicks.groupby("session")
    clicks["dwell"] = (sessions["second"].shift(-1) - clicks["second"]).fillna(0)
    clicks["led_to_sale"] = sessions["price"].transform("max") > 0
    clicks["is_landing"] = sessions.cumcount() == 0
    return clicks.groupby("product").agg(
        views=("user", "size"),
        sessions=("session", "nunique"),
        landings=("is_landing", "sum"),
        assists=("led_to_sale", "sum"),
        dwell=("dwell", "sum"),
        revenue=("price", "sum"),
    )


def day(number):
    rng = np.random.default_rng(number)
    rows = int(rng.lognormal(9.3, 0.5) * (4 if number % 365 > 325 else 1))
    columns = {
        "user": rng.integers(rows // 8, size=rows, dtype=np.int32),
        "second": rng.integers(86_400, size=rows, dtype=np.int32),
        "product": (rng.zipf(1.3, rows) % 20_000).astype(np.int32),
        "price": np.where(rng.random(rows) < 0.03, rng.gamma(2, 20, rows), 0).astype(np.float32),
    }
    return pd.DataFrame(columns)


def job():
    return summarise, lambda a, b: a.add(b, fill_value=0), [day(number) for number in range(730)]
