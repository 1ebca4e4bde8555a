"""Merges the generators' results and the hosts' samples of one run into Markdown tables."""

import json
import math
import statistics
from collections import defaultdict
from collections.abc import Iterable
from datetime import datetime
from pathlib import Path
from typing import Any

from . import machines, volumes

Record = dict[str, Any]
LAST_MACHINE_COUNT = 5


def get_percentile(values: Iterable[float | None], percentile: float) -> float:
    ordered = sorted(value for value in values if value is not None)
    return ordered[max(math.ceil(len(ordered) * percentile / 100) - 1, 0)] if ordered else math.nan


def format_percentiles(values: Iterable[float | None], *percentiles: float, precision: int = 1) -> str:
    collected = list(values)
    return " / ".join(f"{get_percentile(collected, percentile):.{precision}f}" for percentile in percentiles)


def print_table(rows: list[dict[str, object]]) -> None:
    for cells in [rows[0].keys(), ["---"] * len(rows[0]), *(row.values() for row in rows)]:
        print(f"| {' | '.join(map(str, cells))} |")
    print()


def describe_class(name: str, results: list[Record]) -> dict[str, object]:
    return {
        "Class": name, "Volumes": sum(result["volumes"] for result in results),
        "Offered outside a burst": round(sum(result["offered_blocks_per_second"] for result in results)),
        "Blocks/s": round(sum(result["blocks_per_second"] for result in results)),
        "Commit p50, ms": format_percentiles((result["commit"]["p50_ms"] for result in results), 50, 100),
        "Commit p99, ms": format_percentiles((result["commit"]["p99_ms"] for result in results), 50, 100),
        "Longest stall, s": f"{max(result['longest_stall_seconds'] for result in results):.1f}",
        "Outages": sum(result["recovery"]["count"] for result in results),
        "Longest outage, s": f"{max(result['recovery']['max_ms'] for result in results) / 1000:.1f}",
        "Skipped": sum(result["skipped_actions"] for result in results),
        "Errors": sum(result["errors"] for result in results),
    }


def get_rate_factor(burst: Record, start: int, end: int) -> float:
    """Returns the mean multiplier of the offered rate between the seconds start and end."""
    burst_seconds = max(min(end, burst["start"] + burst["duration"]) - max(start, burst["start"]), 0)
    return 1 + (burst["factor"] - 1) * burst_seconds / (end - start)


def print_machines(paths: list[Path], classes: dict[str, list[Record]], burst: Record, start_time: float, seconds: list[int]) -> None:
    def read_machines(start: int, end: int) -> list[machines.Machine]:
        return [machine for path in paths if (machine := machines.read_machine(path, start_time + start, start_time + end)).seconds]

    generator_rates = {name: statistics.mean(result["offered_blocks_per_second"] for result in results) for name, results in classes.items()}
    volume_rates = machines.estimate_volume_rates(read_machines(0, burst["start"] or seconds[-1]), generator_rates)
    period_rows, last_rows = [], []
    for start, end in zip(seconds, seconds[1:]):
        if not (period_machines := read_machines(start, end)):
            continue
        machines.set_finish_times(period_machines, volume_rates, get_rate_factor(burst, start, end), end - start)
        period_machines.sort(key=lambda machine: machine.finish_seconds)
        period = {"Seconds": f"{start} to {end}"}
        finish_times = format_percentiles((machine.finish_seconds for machine in period_machines), 50, 90, 100, precision=0)
        first_machines = period_machines[:math.ceil(0.9 * len(period_machines))]
        period_rows.append(period | {"Half / 90% / last done, s": finish_times} | machines.describe_machines(first_machines))
        for machine in period_machines[:-LAST_MACHINE_COUNT - 1:-1] if get_rate_factor(burst, start, end) > 1 else ():
            name = machine.name + " (hot volume)" * machine.has_hot_volume
            last_rows.append(period | {"Node": name, "Done, s": round(machine.finish_seconds)} | machines.describe_machines([machine]))
    for title, rows in (("The mean of the first 90% of the storage machines.", period_rows), ("The last machines of the burst.", last_rows)):
        if rows:
            print(f"{title}\n")
            print_table(rows)


def print_volumes(samples: list[Record], burst: Record, seconds: list[int]) -> None:
    """A period has the samples that lie wholly inside it, so its bounds should be multiples of 5 s."""
    for sample in samples:
        duration = sample["end"] - sample["start"]
        rate_factor = get_rate_factor(burst, sample["start"], sample["end"]) if duration else 0
        sample["offered_blocks"] = sample["offered_rate"] * rate_factor * duration
    for start, end in zip(seconds, seconds[1:]):
        if period_samples := [sample for sample in samples if start <= sample["start"] and sample["end"] <= end]:
            print(f"Every commit in seconds {start} to {end}, and the nodes with most of the main class's delays.\n")
            print_table(volumes.describe_sets(period_samples))
            print_table(volumes.describe_roles(period_samples))


def describe_period(start: int, end: int, burst: Record, classes: dict[str, list[Record]], all_entries: list[Record], all_samples: list[Record]) -> dict[str, object]:
    entries = [entry for entry in all_entries if start < entry["second"] <= end]
    samples = [sample for sample in all_samples if start < sample["second"] <= end]
    main_entries = [entry for entry in entries if entry["class"] == "main"]
    cpu_ticks = [sample["cpu"] for sample in samples if "storage" in sample["roles"]]
    unwritable_counts: dict[int, int] = defaultdict(int)
    for entry in entries:
        unwritable_counts[entry["second"]] += entry["volumes"] - entry["writable_volumes"]

    def format_backlog(is_hot: bool) -> str:
        return format_percentiles((entry["backlog_seconds"] for entry in entries if (entry["class"] == "hot") == is_hot), 100)

    def list_percentages(state: str) -> list[float]:
        return [100 * ticks[state] / max(sum(ticks.values()), 1) for ticks in cpu_ticks]

    def get_carried_percent(*names: str) -> float:
        offered_rate = sum(result["offered_blocks_per_second"] for name in names for result in classes.get(name, []))
        block_count = sum(entry["blocks_per_second"] for entry in entries if entry["class"] in names)
        return 100 * block_count / (offered_rate * get_rate_factor(burst, start, end) * (end - start) or math.nan)

    return {
        "Seconds": f"{start} to {end}",
        "Blocks/s": round(sum(entry["blocks_per_second"] for entry in entries) / (end - start)),
        "Carried, %: all; hot": f"{get_carried_percent(*classes):.1f}; {get_carried_percent('hot'):.0f}",
        "Skipped": sum(entry["skipped_actions"] for entry in entries),
        "Commit p50": format_percentiles((entry["commit_p50_ms"] for entry in main_entries), 50),
        "Commit p99": format_percentiles((entry["commit_p99_ms"] for entry in main_entries), 50, 100, precision=0),
        "TCP": format_percentiles((value for sample in samples for value in sample.get("tcp", [])), 50, 99),
        "Raw sync": format_percentiles((value for sample in samples for value in sample.get("disk", [])), 50, 99),
        "Lag, s": format_percentiles((entry["lag_seconds"] for entry in entries), 99, 100, precision=2),
        "Backlog, s: others; hot": f"{format_backlog(False)}; {format_backlog(True)}",
        "Unwritable": max(unwritable_counts.values(), default=0),
        "Idle, %": format_percentiles(list_percentages("idle"), 50, 5, precision=0),
        "Steal, %": format_percentiles(list_percentages("steal"), 50, 99, precision=0),
    }


def print_report(directories: list[Path], boundaries: list[int]) -> int:
    def list_files(pattern: str) -> list[Path]:
        return [path for directory in directories for path in sorted(directory.glob(pattern))]

    def get_start_time(result: Record) -> float:
        return datetime.fromisoformat(result["start_time"]).timestamp()

    classes: dict[str, list[Record]] = defaultdict(list)
    missing_paths = [path for path in list_files("*.json") + list_files("*.fio") if path.stat().st_size == 0]
    for path in list_files("*.json"):
        if path not in missing_paths:
            classes[path.stem.rpartition("-")[2]].append(json.loads(path.read_text()))
    results = [result for class_results in classes.values() for result in class_results]
    if not results:
        raise ValueError(f"no generator's result is in {', '.join(map(str, directories))}")
    start_time = min(map(get_start_time, results))
    entries = [
        entry | {"class": name, "volumes": result["volumes"], "second": round(get_start_time(result) - start_time) + index}
        for name, class_results in classes.items() for result in class_results
        for index, entry in enumerate(result["timeline"], 1)
    ]
    samples = [json.loads(line) for path in list_files("*.samples") for line in path.read_text().splitlines()]
    samples = [sample | {"second": round(sample["time"] - start_time)} for sample in samples]

    print("Latencies of a class: the median generator's / the worst one's.\n")
    print_table([describe_class(name, class_results) for name, class_results in classes.items()])
    print("Commits of the main class in ms, in a generator's median / worst second. TCP and raw sync in ms: p50 / p99.")
    print("Lag: p99 / maximum. Storage hosts in a second: idle p50 / p5, steal p50 / p99.\n")
    last_second = max(entry["second"] for entry in entries)
    seconds = sorted({0, last_second, *(second for second in boundaries if 0 < second < last_second)})
    burst = json.loads(list_files("*.burst")[0].read_text())
    print_table([describe_period(start, end, burst, classes, entries, samples) for start, end in zip(seconds, seconds[1:])])
    volume_samples = [
        sample for name, class_results in classes.items() for result in class_results
        for sample in volumes.list_samples(name, result, round(get_start_time(result) - start_time))
    ]
    print_volumes(volume_samples, burst, seconds)
    print_machines(list_files("*.counters"), classes, burst, start_time, seconds)

    metered = max(results, key=lambda result: result["server"]["processes"])
    server, rate = metered["server"], sum(result["blocks_per_second"] for result in results)
    scale = metered["blocks_per_second"] / rate
    print(f"A block cost {1e6 * server['cores'] / rate:.0f} µs of server CPU, {server['disk_bytes_per_block'] * scale:.0f} bytes of disk "
          f"writes and {server['wan_bytes_per_block'] * scale:.0f} of WAN. The largest node used {server['max_node_memory_bytes'] >> 20} MiB.")
    # fio prints its errors before the JSON.
    fio_texts = [path.read_text() for path in list_files("*.fio") if path not in missing_paths]
    jobs = [job for text in fio_texts for job in json.loads(text[text.index("{"):])["jobs"]]
    print(f"Attached volumes: {len(jobs)}, with {sum(job['write']['iops'] for job in jobs):.0f} writes/s and "
          f"{sum(job['error'] != 0 for job in jobs)} failures.")
    checks = [path.read_text() for path in list_files("*.check")]
    violation_count = sum("VIOLATED" in text for text in checks)
    print(f"Checked hosts: {len(checks)}, with a violation: {violation_count}.")
    for path in missing_paths:
        print(f"{path} has no result.")
    return 1 if missing_paths or violation_count or any(result["errors"] for result in results) else 0
