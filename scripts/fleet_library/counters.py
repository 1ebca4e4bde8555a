"""The cumulative counters of one machine and of its node."""

import argparse
import http.client
import json
import re
import ssl
import threading
import time
from collections import defaultdict
from pathlib import Path

from .plan import Fleet, Host

CONTROL_PORT, SCRAPE_TIMEOUT_SECONDS, INTERVAL_SECONDS = 11200, 2, 5
NODE_SERIES = re.compile(
    r"^(?:epochvol_)?(write_wait_seconds_total\S+|process_cpu_seconds_total|written_blocks_total|owned_groups|store_space_state"
    r"|store_(?:live|capacity)_bytes|(?:store_commit|mirror_round_trip)_seconds_(?:sum|count)|disk_written_bytes_total"
    r"|[lw]an_\S+_total\S*|backfilled_bytes_total|store_relocated_bytes_total|mirror_fallbacks_total|(?:reads|writes|throttled_writes)_total) (\S+)$",
    re.MULTILINE,
)
VOLUME_SERIES = re.compile(r'^epochvol_volume_bytes_total\{operation="write",tenant="",volume="([^"]+)"\} (\S+)$', re.MULTILINE)


def read_machine_counters() -> dict[str, float]:
    """Returns the counters of the busiest disk, and of the busiest network interface but loopback."""
    counters: dict[str, float] = defaultdict(float)
    for line in Path("/proc/net/dev").read_text().splitlines()[2:]:
        interface, _, values = line.strip().partition(":")
        received_bytes, received_packets, *_, sent_bytes, sent_packets = map(int, values.split()[:10])
        if interface != "lo" and sent_bytes > counters["sent_bytes"]:
            counters.update(sent_bytes=sent_bytes, received_bytes=received_bytes, packets=sent_packets + received_packets)
    for fields in map(str.split, Path("/proc/diskstats").read_text().splitlines()):
        if int(fields[12]) / 1000 > counters["disk_busy_seconds"]:
            counters.update(disk_busy_seconds=int(fields[12]) / 1000, disk_requests=int(fields[3]) + int(fields[7]))
    return counters


class NodeScraper:
    """Reads a node's metrics. A node that does not answer has none, since a fault may have stopped it."""

    def __init__(self, host_name: str, certificate_directory: Path) -> None:
        context = ssl.create_default_context(cafile=certificate_directory / "ca-cert.pem")
        context.load_cert_chain(certificate_directory / "client-cert.pem", certificate_directory / "client-key.pem")
        self.connection = http.client.HTTPSConnection(host_name, CONTROL_PORT, timeout=SCRAPE_TIMEOUT_SECONDS, context=context)

    def read_series(self, path: str, pattern: re.Pattern[str]) -> dict[str, float]:
        try:
            self.connection.request("GET", path)
            return {name: float(value) for name, value in pattern.findall(self.connection.getresponse().read().decode())}
        except (OSError, http.client.HTTPException):
            self.connection.close()
            return {}

    def read_node_counters(self) -> dict[str, float]:
        return self.read_series("/metrics", NODE_SERIES)

    def read_volume_bytes(self) -> dict[str, float]:
        return self.read_series("/metrics/volumes", VOLUME_SERIES)


def write_counters(scraper: NodeScraper, name: str, start_time: float, duration: int, path: Path) -> None:
    """Writes a JSON line every INTERVAL_SECONDS from start_time on."""
    with path.open("w", buffering=1) as output:
        for second in range(0, duration + 1, INTERVAL_SECONDS):
            time.sleep(max(start_time + second - time.time(), 0))
            counters = read_machine_counters() | scraper.read_node_counters()
            sample = {"time": time.time(), "node": name, "counters": counters, "volumes": scraper.read_volume_bytes()}
            print(json.dumps(sample), file=output)


def start_sampler(fleet: Fleet, node: Host, arguments: argparse.Namespace, output_directory: Path) -> threading.Thread:
    scraper = NodeScraper(node.name, fleet.directory / "certificates/administrators/administrator")
    start_time = arguments.start_time.timestamp() if arguments.start_time else time.time()
    path = output_directory / f"{node.name}.counters"
    sampler = threading.Thread(target=write_counters, args=(scraper, fleet.get_process_name(node), start_time, arguments.duration, path))
    sampler.start()
    return sampler
