"""Full-waveform inversion with Deepwave and a torch optimiser. It needs `deepwave`, and no data.

The one line that differs from a serial script is the sum over shots.
"""

import argparse
import hashlib
import operator

import deepwave
import torch

import treefold

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--shots", type=int, default=8)
parser.add_argument("--iterations", type=int, default=10)
parser.add_argument("--serial", action="store_true", help="use serial_map_reduce, which prints the same")
options = parser.parse_args()
map_reduce = treefold.serial_map_reduce if options.serial else treefold.map_reduce

DEPTH, WIDTH, CELL_M, STEP_S, HERTZ, SLOWEST, FASTEST = 40, 60, 10.0, 0.002, 12.0, 1400.0, 2600.0
wavelet = deepwave.wavelets.ricker(HERTZ, 300, STEP_S, 1.5 / HERTZ).reshape(1, 1, -1)
receivers = torch.tensor([[[1, x] for x in range(WIDTH)]])
sources = torch.linspace(0, WIDTH - 1, options.shots).long().tolist()


def record(velocity, source):
    geometry = {"source_locations": torch.tensor([[[1, source]]]), "receiver_locations": receivers}
    settings = {"source_amplitudes": wavelet, "pml_freq": HERTZ, "max_vel": FASTEST}
    return deepwave.scalar(velocity, CELL_M, STEP_S, **geometry, **settings)[-1]


def misfit(shot):
    source, observed = shot
    return (record(velocity, source) - observed).square().sum()


true = torch.full((DEPTH, WIDTH), 2000.0)
true[12:20, 22:38] = 2200
shots = [(source, record(true, source)) for source in sources]

logits = torch.zeros(DEPTH, WIDTH, requires_grad=True)
optimiser = torch.optim.Adam([logits], lr=0.03)
for iteration in range(options.iterations):
    velocity = SLOWEST + (FASTEST - SLOWEST) * logits.sigmoid()
    loss = map_reduce(misfit, operator.add, shots)  # For sum(map(misfit, shots)).
    optimiser.zero_grad()
    (loss + 1e-3 * logits.diff().square().sum()).backward()
    optimiser.step()
    print(f"iteration {iteration}: misfit {loss.item():.6g}", flush=True)
print("model digest", hashlib.sha256(logits.detach().numpy()).hexdigest()[:16])
