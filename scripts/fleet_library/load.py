"""One host's part of a fleet: its server processes, its generators and the check of their histories."""

import argparse
import json
import subprocess
import sys
import time
from pathlib import Path

from . import baseline, counters
from .plan import ATTACHED_COUNT, MIB, Fleet, Host, VolumeClass

MAX_DEPTH, SKEW, VOLUME_SIZE = 32, 0.5, "200GiB"
ATTACHMENT_TIMEOUT_SECONDS = 30
# A hot volume's share of the data would be 27% of a node among 96.
MAX_HOT_WORKING_SET_BYTES = 512 * MIB


def start_process(command: list[str], log_path: Path, is_detached: bool = False) -> subprocess.Popen[bytes]:
    with log_path.open("ab") as log:
        return subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=is_detached)


def start_processes(fleet: Fleet, arguments: argparse.Namespace) -> int:
    for host in fleet.hosts:
        if host.name != arguments.host or host.role == "client":
            continue
        name = fleet.get_process_name(host)
        command = [fleet.binary, "node" if host.role == "storage" else "controller", "--name", name]
        command += ["--config", str(fleet.directory / "cluster.yaml")]
        if host.role == "controller" and arguments.bootstrap:
            command.append("--bootstrap")
        commands = {name: command}
        if host.role == "storage":
            command += ["--compression", arguments.compression]
            commands[f"{name}-baseline"] = [sys.executable, baseline.__file__, host.name]
        for process_name, process_command in commands.items():
            process = start_process(process_command, arguments.output / f"{process_name}.log", is_detached=True)
            (arguments.output / f"{process_name}.pid").write_text(f"{process.pid}\n")
    return 0


def get_history_directory(fleet: Fleet, arguments: argparse.Namespace) -> Path:
    return Path(fleet.data_directory) / "histories" / arguments.host / arguments.name


def build_bench_command(fleet: Fleet, client: Host, volume_class: VolumeClass, arguments: argparse.Namespace) -> list[str]:
    index = fleet.list_hosts("client").index(client)
    share = volume_class.weight / fleet.volume_count
    reads_metrics = index == 0 and volume_class.name == "main"
    options = {
        "config": fleet.directory / ("cluster.yaml" if reads_metrics else "clients.yaml"),
        "prefix": f"{volume_class.name}{index}", "volumes": volume_class.count, "size": VOLUME_SIZE,
        "mode": volume_class.mode, "region": fleet.home_region or client.region, "seed": index + 1,
        "rate": fleet.rate * arguments.rate_factor * share, "skew": SKEW, "max-depth": arguments.max_depth,
        "working-set": max(int(fleet.data_bytes * share), volume_class.count * MIB),
        "warmup": "0s", "duration": f"{arguments.duration}s",
        "history": get_history_directory(fleet, arguments) / volume_class.name,
    }
    if volume_class.name == "hot":
        options["working-set"] = min(options["working-set"], volume_class.count * MAX_HOT_WORKING_SET_BYTES)
    if arguments.start_time:
        options["start-time"] = arguments.start_time.isoformat()
    if arguments.burst_duration:
        options |= {
            "burst-factor": arguments.burst_factor, "burst-start": f"{arguments.burst_start}s",
            "burst-duration": f"{arguments.burst_duration}s",
        }
    flags = ["--keep", "--json", "--volume-samples"] + ["--prefill"] * arguments.prefill
    flags += ["--incompressible"] * arguments.incompressible
    return [fleet.binary, "bench", *flags, *(f"--{name}={value}" for name, value in options.items())]


def run_attached_load(fleet: Fleet, client: Host, arguments: argparse.Namespace, output_directory: Path) -> bool:
    """Writes, flushes and verifies volumes at the mean rate with fio, through `attachment serve`."""
    index, state_directory = fleet.list_hosts("client").index(client), Path(fleet.data_directory) / f"attach-{client.name}"
    log_path, configuration = output_directory / f"{client.name}-attach.log", str(fleet.directory / "clients.yaml")

    def run_epochvol(*words: str) -> bool:
        return start_process([fleet.binary, "--config", configuration, *words], log_path).wait() == 0

    def run_attachment(*words: str) -> bool:
        return run_epochvol("attachment", "--dir", str(state_directory), *words)

    names = [f"attached{index}-{number}" for number in range(1, ATTACHED_COUNT + 1)]
    server = start_process([fleet.binary, "--config", configuration, "attachment", "serve", "--dir", str(state_directory)], log_path)
    try:
        deadline = time.monotonic() + ATTACHMENT_TIMEOUT_SECONDS
        while not run_attachment("list") and time.monotonic() < deadline:
            time.sleep(0.2)
        # Each request is two blocks.
        request_rate = max(round(fleet.rate * arguments.rate_factor / fleet.volume_count / 2), 1)
        command = [
            "fio", "--output-format=json", f"--output={output_directory / f'{client.name}.fio'}", "--thread",
            "--ioengine=nbd", "--rw=randwrite", "--bs=8k", "--size=16m", "--fsync=2", f"--iodepth={MAX_DEPTH}",
            f"--rate_iops={request_rate}", "--verify=crc32c", "--verify_backlog=64",
            "--verify_state_save=0", "--time_based", f"--runtime={arguments.duration}",
        ]
        for name in names:
            socket_path, region = state_directory / f"{name}.sock", fleet.home_region or client.region
            if not (run_epochvol("volume", "show", name) or run_epochvol("volume", "create", name, "--size", VOLUME_SIZE, "--region", region)):
                return False
            if not run_attachment("add", name, "--listen", str(socket_path)):
                return False
            command += [f"--name={name}", f"--uri=nbd+unix:///?socket={socket_path}"]
        baseline.sleep_until(arguments.start_time)
        return start_process(command, log_path).wait() == 0
    finally:
        for name in names:
            run_attachment("remove", name)
        server.terminate()
        server.wait()


def run_load(fleet: Fleet, arguments: argparse.Namespace) -> int:
    output_directory = arguments.output / arguments.name
    output_directory.mkdir(exist_ok=True)
    burst = {"start": arguments.burst_start, "duration": arguments.burst_duration, "factor": arguments.burst_factor}
    (output_directory / f"{arguments.host}.burst").write_text(json.dumps(burst))
    hosts = [host for host in fleet.hosts if host.name == arguments.host]
    samplers = [baseline.start_sampler(fleet, hosts, arguments, output_directory / f"{arguments.host}.samples")]
    samplers += [counters.start_sampler(fleet, host, arguments, output_directory) for host in hosts if host.role == "storage"]
    failures = []
    for client in (host for host in hosts if host.role == "client"):
        get_history_directory(fleet, arguments).mkdir(parents=True, exist_ok=True)
        generators = {}
        for volume_class in fleet.list_classes(client):
            prefix = output_directory / f"{client.name}-{volume_class.name}"
            with open(f"{prefix}.json", "wb") as result, open(f"{prefix}.log", "wb") as log:
                command = build_bench_command(fleet, client, volume_class, arguments)
                generators[f"{prefix}.log"] = subprocess.Popen(command, stdout=result, stderr=log)
        if not run_attached_load(fleet, client, arguments, output_directory):
            failures.append(f"{output_directory / client.name}-attach.log")
        failures += [log_path for log_path, generator in generators.items() if generator.wait() != 0]
    for sampler in samplers:
        sampler.join()
    for log_path in failures:
        print(f"fleet: a load failed; see {log_path}", file=sys.stderr)
    return 1 if failures else 0


def check_histories(fleet: Fleet, arguments: argparse.Namespace) -> int:
    if arguments.host not in (client.name for client in fleet.list_hosts("client")):
        return 0
    command = [fleet.binary, "check", *(f"--fault-time={fault_time}" for fault_time in arguments.fault_time)]
    command += sorted(map(str, get_history_directory(fleet, arguments).iterdir()))
    with (arguments.output / arguments.name / f"{arguments.host}.check").open("wb") as result:
        return subprocess.run(command, stdout=result, check=False).returncode
