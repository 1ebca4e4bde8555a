"""Where the storage machines' time goes in a period, from their counters."""

import json
import re
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from .plan import BLOCK_BYTES

Record = dict[str, Any]
GAUGES = ("owned_groups", "store_space_state", "store_live_bytes", "store_capacity_bytes")


@dataclass
class Machine:
    """The increases of one machine's counters in a period, and the means of its gauges."""

    name: str
    seconds: float = 0
    counters: dict[str, float] = field(default_factory=lambda: defaultdict(float))
    volume_bytes: Counter[str] = field(default_factory=Counter)
    cpu_ticks: Counter[str] = field(default_factory=Counter)
    # The time that the offered writes of its volumes take at the rate at which they were carried.
    finish_seconds: float = 0
    has_hot_volume: bool = False

    def get_cpu_percent(self, *states: str) -> float:
        return 100 * sum(self.cpu_ticks[state] for state in states) / max(self.cpu_ticks.total(), 1)

    def get_waits(self) -> Counter[str]:
        matches = ((re.fullmatch(r'write_wait_seconds_total\{stage="(\w+)"\}', name), value) for name, value in self.counters.items())
        return Counter({match[1]: value for match, value in matches if match})


def get_increase(previous: float, value: float) -> float:
    """A counter starts again at zero after a restart, and a volume's after a move."""
    return value - previous if value >= previous else value


def read_machine(path: Path, start_time: float, end_time: float) -> Machine:
    samples = [json.loads(line) for line in path.read_text().splitlines()]
    samples = [sample for sample in samples if "written_blocks_total" in sample["counters"]]
    machine = Machine(samples[0]["node"] if samples else path.stem)
    for previous, sample in zip(samples, samples[1:]):
        if not start_time < (previous["time"] + sample["time"]) / 2 <= end_time:
            continue
        seconds = sample["time"] - previous["time"]
        machine.seconds += seconds
        for name, value in sample["counters"].items():
            machine.counters[name] += value * seconds if name in GAUGES else get_increase(previous["counters"].get(name, 0), value)
        for name, value in sample["volumes"].items() if previous["volumes"] else ():
            machine.volume_bytes[name] += get_increase(previous["volumes"].get(name, 0), value)
    for name in GAUGES:
        machine.counters[name] /= machine.seconds or 1
    for sample in map(json.loads, path.with_suffix(".samples").read_text().splitlines()):
        if start_time < sample["time"] - 0.5 <= end_time:
            machine.cpu_ticks.update(sample["cpu"])
    return machine


def estimate_volume_rates(steady_machines: list[Machine], generator_rates: dict[str, float]) -> dict[str, float]:
    """Divides the offered blocks/s of each class's generators among their volumes, as the steady load did."""
    generators: dict[str, Counter[str]] = defaultdict(Counter)
    for machine in steady_machines:
        for name, byte_count in machine.volume_bytes.items():
            generators[name.rpartition("-")[0]][name] += byte_count
    return {
        name: generator_rates.get(prefix.rstrip("0123456789"), 0) * byte_count / max(volumes.total(), 1)
        for prefix, volumes in generators.items() for name, byte_count in volumes.items()
    }


def set_finish_times(machines: list[Machine], volume_rates: dict[str, float], rate_factor: float, seconds: float) -> None:
    """A volume that moves counts for the machine that wrote most of it."""
    offered_rates: Counter[str] = Counter()
    carried_rates: Counter[str] = Counter()
    for name, rate in volume_rates.items():
        owner = max(machines, key=lambda machine: machine.volume_bytes[name])
        owner.has_hot_volume |= name.startswith("hot")
        offered_rates[owner.name] += rate * rate_factor
        carried_rates[owner.name] += sum(machine.volume_bytes[name] / machine.seconds for machine in machines) / BLOCK_BYTES if rate else 0
    for machine in machines:
        machine.finish_seconds = seconds * offered_rates[machine.name] / max(carried_rates[machine.name], 1)


def format_waits(waits: Counter[str], count: int) -> str:
    return ", ".join(f"{stage} {100 * seconds / waits.total():.0f}%" for stage, seconds in waits.most_common(count) if seconds)


def describe_machines(machines: list[Machine]) -> dict[str, object]:
    """Returns the means of machines, which is not empty."""
    total = Machine("", seconds=sum(machine.seconds for machine in machines))
    for machine in machines:
        total.cpu_ticks.update(machine.cpu_ticks)
        for name, value in machine.counters.items():
            total.counters[name] += value
    counters, block_count = total.counters, max(total.counters["written_blocks_total"], 1)
    # A tick of /proc/stat is 10 ms.
    node_percent = 100 * 100 * counters["process_cpu_seconds_total"] / max(total.cpu_ticks.total(), 1)
    other_percent = total.get_cpu_percent("user", "nice", "system", "irq", "softirq") - node_percent

    def get_mean_ms(name: str) -> float:
        return 1000 * counters[f"{name}_seconds_sum"] / max(counters[f"{name}_seconds_count"], 1)

    return {
        "Blocks/s": round(block_count / total.seconds),
        "Groups": round(counters["owned_groups"] / len(machines)),
        "Fill, %": round(100 * counters["store_live_bytes"] / max(counters["store_capacity_bytes"], 1)),
        "CPU, %: node; other; stolen; idle":
            f"{node_percent:.0f}; {other_percent:.0f}; {total.get_cpu_percent('steal'):.0f}; {total.get_cpu_percent('idle', 'iowait'):.0f}",
        "Node µs a block": round(1e6 * counters["process_cpu_seconds_total"] / block_count),
        "Sent; received, MB/s": f"{counters['sent_bytes'] / total.seconds / 1e6:.0f}; {counters['received_bytes'] / total.seconds / 1e6:.0f}",
        "Packets/s": round(counters["packets"] / total.seconds),
        "Disk: busy, %; requests/s": f"{100 * counters['disk_busy_seconds'] / total.seconds:.0f}; {counters['disk_requests'] / total.seconds:.0f}",
        "Store's commit; mirror, ms": f"{get_mean_ms('store_commit'):.1f}; {get_mean_ms('mirror_round_trip'):.1f}",
        "Waiting writes": round(total.get_waits().total() / total.seconds),
        "They wait for": format_waits(total.get_waits(), 6),
    }
