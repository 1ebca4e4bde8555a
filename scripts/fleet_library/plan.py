"""The hosts of a fleet, and each generator's share of its volumes, rate and data."""

import argparse
import json
import re
import subprocess
from dataclasses import asdict, dataclass
from pathlib import Path

ROLES = ("storage", "controller", "client")
BLOCK_BYTES, MIB = 4096, 1 << 20
# A synchronous volume has a fourth copy.
COPY_COUNT, SYNCHRONOUS_FRACTION = 3, 0.1
# One volume in HOT_INTERVAL has HOT_FACTOR times the mean rate.
HOT_INTERVAL, HOT_FACTOR = 1000, 50
# Each client writes this many volumes with fio, through `attachment serve`.
ATTACHED_COUNT = 2


@dataclass(frozen=True)
class Host:
    role: str
    region: str
    name: str


@dataclass(frozen=True)
class VolumeClass:
    """The volumes of one generator. weight is their rate, in volumes of the mean rate."""

    name: str
    count: int
    weight: float
    mode: str = "async"


@dataclass(frozen=True)
class Fleet:
    directory: Path
    hosts: list[Host]
    binary: str
    data_directory: str
    data_bytes: int
    volume_count: int
    rate: float
    home_region: str | None

    def list_hosts(self, role: str) -> list[Host]:
        return [host for host in self.hosts if host.role == role]

    def list_host_names(self) -> list[str]:
        return list(dict.fromkeys(host.name for host in self.hosts))

    def list_regions(self) -> list[str]:
        return list(dict.fromkeys(host.region for host in self.list_hosts("storage")))

    def list_region_nodes(self, region: str) -> list[Host]:
        return [host for host in self.list_hosts("storage") if host.region == region]

    def get_process_name(self, host: Host) -> str:
        if host.role == "controller":
            return f"{host.region}-controller"
        return f"{host.region}-{self.list_region_nodes(host.region).index(host) + 1}"

    def list_classes(self, client: Host) -> list[VolumeClass]:
        clients = self.list_hosts("client")
        index = clients.index(client)

        def get_share(total: int) -> int:
            return (total * (index + 1)) // len(clients) - (total * index) // len(clients)

        hot_total = self.volume_count // HOT_INTERVAL
        count, hot_count = get_share(self.volume_count), get_share(hot_total)
        synchronous_count = get_share(round(self.volume_count * SYNCHRONOUS_FRACTION))
        main_count = count - hot_count - synchronous_count - ATTACHED_COUNT
        # The main class gives up the rate that the hot volumes have above the mean.
        main_weight = main_count - hot_total * (HOT_FACTOR - 1) / len(clients)
        classes = [
            VolumeClass("main", main_count, main_weight),
            VolumeClass("sync", synchronous_count, synchronous_count, "sync"),
            VolumeClass("hot", hot_count, hot_count * HOT_FACTOR),
        ]
        return [volume_class for volume_class in classes if volume_class.count > 0]


def read_hosts(path: Path) -> list[Host]:
    hosts = []
    for line_number, line in enumerate(path.read_text(encoding="utf-8-sig").splitlines(), 1):
        fields = line.partition("#")[0].split()
        if fields and (len(fields) != 3 or fields[0] not in ROLES):
            raise ValueError(f"{path}:{line_number} is {line!r}, expected {'|'.join(ROLES)} REGION HOST")
        if fields:
            hosts.append(Host(*fields))
    for role in ROLES:
        names = [host.name for host in hosts if host.role == role]
        if not names or len(set(names)) < len(names):
            raise ValueError(f"{path} must name at least one {role} host, and each once")
    return hosts


def create_fleet(arguments: argparse.Namespace, init_arguments: list[str]) -> int:
    hosts = read_hosts(arguments.hosts)
    stored_bytes = int(arguments.fill * arguments.capacity_mib * MIB)
    node_count = sum(host.role == "storage" for host in hosts)
    fleet = Fleet(
        directory=arguments.directory, hosts=hosts, binary=str(arguments.binary.resolve()),
        data_directory=str(arguments.data_dir.absolute()), volume_count=arguments.volumes, rate=arguments.rate,
        data_bytes=int(node_count * stored_bytes / (COPY_COUNT + SYNCHRONOUS_FRACTION)), home_region=arguments.home,
    )
    min_volume_count = (ATTACHED_COUNT + 2) * len(fleet.list_hosts("client"))
    if arguments.volumes < min_volume_count:
        raise ValueError(f"--volumes is {arguments.volumes}, expected at least {min_volume_count}")
    command = [
        fleet.binary, "init", "--dir", str(fleet.directory), "--data-dir", fleet.data_directory,
        "--capacity", f"{arguments.capacity_mib}MiB", "--index-memory", str(max(stored_bytes // BLOCK_BYTES, MIB)),
    ]
    for region in fleet.list_regions():
        command += ["--nodes", f"{region}={','.join(host.name for host in fleet.list_region_nodes(region))}"]
    for host in fleet.list_hosts("controller"):
        command += ["--controllers", f"{host.region}={host.name}"]
    if exit_status := subprocess.run(command + init_arguments, stdout=subprocess.DEVNULL, check=False).returncode:
        return exit_status
    # A generator reads the metrics of each node in its configuration, which one of them must do.
    configuration = (fleet.directory / "cluster.yaml").read_text()
    (fleet.directory / "clients.yaml").write_text(re.sub(r"^nodes:\n( .*\n)*", "", configuration, flags=re.MULTILINE))
    fields = asdict(fleet)
    del fields["directory"]
    (fleet.directory / "fleet.json").write_text(json.dumps(fields, indent=1))
    return 0


def read_fleet(directory: Path) -> Fleet:
    fields = json.loads((directory / "fleet.json").read_text())
    return Fleet(**fields | {"directory": directory.resolve(), "hosts": [Host(**host) for host in fields["hosts"]]})
