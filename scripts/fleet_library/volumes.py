"""Carried load and commit latency of sets of volumes, from the generators' samples of each volume."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import Any

from .plan import BLOCK_BYTES

Record = dict[str, Any]
# These are the constants of internal/loadgen/volume_samples.go.
MIN_BUCKET_MS, BUCKETS_PER_OCTAVE = 0.25, 4
SLOW_COMMIT_MS, LISTED_NODE_COUNT = 256, 3
ROLES = ("owner", "mirror", "standby")


@dataclass
class Totals:
    """The sums of several samples."""

    names: set[str] = field(default_factory=set)
    offered_blocks: float = 0
    written_blocks: float = 0
    skipped_count: int = 0
    commit_counts: Counter[int] = field(default_factory=Counter)

    def get_commit_ms(self, percentile: float) -> float:
        """Returns the geometric middle of a bucket, which is exact to 9%."""
        remaining_count = self.commit_counts.total() * percentile / 100
        for index in sorted(self.commit_counts):
            remaining_count -= self.commit_counts[index]
            if remaining_count <= 0:
                return MIN_BUCKET_MS * 2 ** ((index - 0.5) / BUCKETS_PER_OCTAVE)
        return math.nan

    def count_slow_commits(self) -> int:
        last_index = BUCKETS_PER_OCTAVE * math.log2(SLOW_COMMIT_MS / MIN_BUCKET_MS)
        return sum(count for index, count in self.commit_counts.items() if index > last_index)


def list_samples(class_name: str, result: Record, start_second: int) -> list[Record]:
    """Adds the class, the interval on the run's clock and the offered blocks/s to each sample."""
    samples = result.get("volume_samples", [])
    action_rate = sum({sample["volume"]: sample["actions_per_second"] for sample in samples}.values())
    return [
        sample | {
            "class": class_name,
            "start": start_second + sample["start_second"],
            "end": start_second + sample["end_second"],
            "offered_rate": result["offered_blocks_per_second"] * sample["actions_per_second"] / action_rate,
        }
        for sample in samples
    ]


def sum_samples(samples: Iterable[Record]) -> Totals:
    totals = Totals()
    for sample in samples:
        totals.names.add(sample["volume"])
        totals.offered_blocks += sample["offered_blocks"]
        totals.written_blocks += sample["written_bytes"] / BLOCK_BYTES
        totals.skipped_count += sample["skipped_actions"]
        totals.commit_counts.update({int(index): count for index, count in sample["commit_counts"].items()})
    return totals


def sum_by_key(samples: Iterable[Record], key: str) -> dict[str, Totals]:
    samples_by_value: dict[str, list[Record]] = defaultdict(list)
    for sample in samples:
        samples_by_value[sample[key]].append(sample)
    return {value: sum_samples(value_samples) for value, value_samples in samples_by_value.items()}


def describe_sets(samples: list[Record]) -> list[dict[str, object]]:
    """Returns a row for all volumes, for those that are not hot, for each class and for each hot volume."""
    sets = {"all": sum_samples(samples), "not hot": sum_samples(s for s in samples if s["class"] != "hot")}
    sets |= sum_by_key(samples, "class") | sum_by_key((s for s in samples if s["class"] == "hot"), "volume")
    return [
        {
            "Volumes": name, "Count": len(totals.names),
            "Carried, %": f"{100 * totals.written_blocks / (totals.offered_blocks or math.nan):.1f}",
            "Skipped": totals.skipped_count,
            "Commit p50 / p90 / p99, ms": " / ".join(f"{totals.get_commit_ms(p):.1f}" for p in (50, 90, 99)),
        }
        for name, totals in sets.items()
    ]


def format_largest_shares(counts: Counter[str]) -> str:
    shares = (f"{name} {100 * count / counts.total():.0f}%" for name, count in counts.most_common(LISTED_NODE_COUNT) if count)
    return ", ".join(shares)


def describe_roles(samples: list[Record]) -> list[dict[str, object]]:
    """Returns, for each role, the nodes with the largest shares of the main class's delays."""
    rows: list[dict[str, object]] = []
    for role in ROLES:
        nodes = sum_by_key((sample for sample in samples if sample["class"] == "main"), role)
        skipped_counts = Counter({name: totals.skipped_count for name, totals in nodes.items()})
        slow_counts = Counter({name: totals.count_slow_commits() for name, totals in nodes.items()})
        rows.append({
            "Role": role,
            "Skipped actions": format_largest_shares(skipped_counts),
            f"Commits over {SLOW_COMMIT_MS} ms": format_largest_shares(slow_counts),
        })
    return rows
