"""What the machines do without the product: bare TCP, raw syncs, and CPU use with steal.

As a program, it is the TCP server of the host that its argument names.
"""

from __future__ import annotations

import argparse
import json
import mmap
import os
import random
import socket
import socketserver
import sys
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime
from pathlib import Path
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from .plan import Fleet, Host

PORT, BLOCK_BYTES, CHUNK_BYTES = 11900, 4096, 1 << 18
ECHO_MODE, DISCARD_MODE = b"e", b"d"
# A commit is a write, its mirror's round trip and a flush.
COMMIT_ROUND_TRIP_COUNT = 3
PROBE_INTERVAL_SECONDS, SOCKET_TIMEOUT_SECONDS, STREAM_COUNT = 0.05, 2, 4
CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")


class Handler(socketserver.BaseRequestHandler):
    def handle(self) -> None:
        self.request.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        is_echo, buffer = self.request.recv(1) == ECHO_MODE, memoryview(bytearray(CHUNK_BYTES))
        while byte_count := self.request.recv_into(buffer):
            if is_echo:
                self.request.sendall(buffer[:byte_count])


class Server(socketserver.ThreadingTCPServer):
    allow_reuse_address = daemon_threads = True
    request_queue_size = 128


def open_connection(host: Host, mode: bytes) -> socket.socket:
    connection = socket.create_connection((host.name, PORT), SOCKET_TIMEOUT_SECONDS)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    connection.sendall(mode)
    return connection


def sleep_until(start_time: datetime | None) -> None:
    time.sleep(max(start_time.timestamp() - time.time(), 0) if start_time else 0)


def create_tcp_probe(nodes: list[Host]) -> Callable[[], float | None]:
    connections: dict[Host, socket.socket] = {}

    def measure_commit() -> float | None:
        node = random.choice(nodes)
        try:
            connection = connections.pop(node, None) or open_connection(node, ECHO_MODE)
            start_time = time.monotonic()
            for _ in range(COMMIT_ROUND_TRIP_COUNT):
                connection.sendall(bytes(BLOCK_BYTES))
                remaining_bytes = BLOCK_BYTES
                while remaining_bytes:
                    if not (reply := connection.recv(remaining_bytes)):
                        return None
                    remaining_bytes -= len(reply)
        except OSError:
            return None  # A fault has stopped the node.
        connections[node] = connection
        return time.monotonic() - start_time

    return measure_commit


def create_disk_probe(path: Path) -> Callable[[], float]:
    descriptor, block = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_DIRECT, 0o600), mmap.mmap(-1, BLOCK_BYTES)

    def measure_sync() -> float:
        start_time = time.monotonic()
        os.pwrite(descriptor, block, 0)
        os.fdatasync(descriptor)
        return time.monotonic() - start_time

    return measure_sync


def read_cpu_ticks() -> dict[str, int]:
    with open("/proc/stat") as statistics:
        return dict(zip(CPU_STATES, map(int, statistics.readline().split()[1:])))


def write_samples(probes: dict[str, Callable[[], float | None]], roles: list[str], arguments: argparse.Namespace, path: Path) -> None:
    """Writes a JSON line each second, with the probes' latencies in ms and the CPU ticks."""
    sleep_until(arguments.start_time)
    start_time, previous_ticks = time.time(), read_cpu_ticks()
    with path.open("w", buffering=1) as output:
        while (second := int(time.time() - start_time)) < arguments.duration:
            latencies: dict[str, list[float]] = {name: [] for name in probes}
            while time.time() < start_time + second + 1:
                for name, measure_latency in probes.items():
                    if (seconds := measure_latency()) is not None:
                        latencies[name].append(round(seconds * 1000, 2))
                time.sleep(PROBE_INTERVAL_SECONDS)
            ticks = read_cpu_ticks()
            cpu_ticks = {state: ticks[state] - previous_ticks[state] for state in CPU_STATES}
            print(json.dumps({"time": start_time + second + 1, "roles": roles, "cpu": cpu_ticks} | latencies), file=output)
            previous_ticks = ticks


def start_sampler(fleet: Fleet, hosts: list[Host], arguments: argparse.Namespace, path: Path) -> threading.Thread:
    probes: dict[str, Callable[[], float | None]] = {}
    for host in hosts:
        if host.role == "client":
            probes["tcp"] = create_tcp_probe(fleet.list_region_nodes(fleet.home_region or host.region))
        elif host.role == "storage":
            probes["disk"] = create_disk_probe(Path(fleet.data_directory) / f"probe-{host.name}")
    sampler = threading.Thread(target=write_samples, args=(probes, [host.role for host in hosts], arguments, path))
    sampler.start()
    return sampler


def list_paths(fleet: Fleet, host: Host) -> list[tuple[str, Host]]:
    """Returns the streams of a host, such that each node receives as many as it sends and a client's."""
    regions, nodes = fleet.list_regions(), fleet.list_region_nodes(host.region)
    if host.role == "client":
        clients = [client for client in fleet.list_hosts("client") if client.region == host.region]
        return [("client", node) for node in nodes[clients.index(host)::len(clients)]] * STREAM_COUNT
    if host.role == "controller":
        return []
    index = nodes.index(host)
    paths = [("mirror", nodes[(index + 1) % len(nodes)])] * STREAM_COUNT
    for region in regions:
        if region != host.region:
            remote_nodes = fleet.list_region_nodes(region)
            paths += [("standby", remote_nodes[index % len(remote_nodes)])] * (STREAM_COUNT // 2)
    return paths


def measure_network(fleet: Fleet, arguments: argparse.Namespace) -> int:
    """Sends as fast as possible on every path at once, and prints each kind's blocks/s."""
    paths = [path for host in fleet.hosts if host.name == arguments.host for path in list_paths(fleet, host)]
    end_time, chunk = arguments.start_time.timestamp() + arguments.duration, os.urandom(CHUNK_BYTES)

    def send_stream(kind: str, destination: Host) -> int:
        byte_count = 0
        with open_connection(destination, DISCARD_MODE) as connection:
            if kind == "standby":
                connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"bbr")
            connection.settimeout(arguments.duration)
            while time.time() < end_time:
                byte_count += connection.send(chunk)
        return byte_count

    sleep_until(arguments.start_time)
    start_ticks, result = read_cpu_ticks(), {kind: 0 for kind, _ in paths}
    with ThreadPoolExecutor(max(len(paths), 1)) as executor:
        for (kind, _), byte_count in zip(paths, executor.map(lambda path: send_stream(*path), paths)):
            result[kind] += byte_count // BLOCK_BYTES // arguments.duration
    ticks = {state: count - start_ticks[state] for state, count in read_cpu_ticks().items()}
    if paths:
        idle_percent = 100 * ticks["idle"] // sum(ticks.values())
        line = json.dumps({"host": arguments.host, "blocks_per_second": result, "idle_percent": idle_percent})
        (arguments.output / f"{arguments.host}.network").write_text(line + "\n")
        print(line)
    return 0


if __name__ == "__main__":
    Server((sys.argv[1], PORT), Handler).serve_forever()
