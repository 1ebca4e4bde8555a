"""Measures how soon the pods of a killed region are bound to nodes of their volumes' new region.

Usage: measure-recovery.py STATEFUL_SET_COUNT, from `scripts/test-kubernetes measure_recovery`.
The control plane, the recovery controller and epochvol are real. The nodes are objects without
kubelets: this program renews their Leases, attaches their volumes and marks their pods ready.
"""

import concurrent.futures
import datetime
import http.client
import json
import os
import pathlib
import random
import re
import ssl
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from typing import Any

Object = dict[str, Any]

PODS = "/api/v1/namespaces/default/pods"
CLAIMS = "/api/v1/namespaces/default/persistentvolumeclaims"
LEASES = "/apis/coordination.k8s.io/v1/namespaces/kube-node-lease/leases"
STATEFUL_SETS = "/apis/apps/v1/namespaces/default/statefulsets"
PODS_PER_NODE = 50

pod_count = int(sys.argv[1])
run_directory = pathlib.Path(os.environ["RUN_DIRECTORY"])
token = (run_directory / "tokens.csv").read_text().split(",")[0]
api_context = ssl.create_default_context(cafile=run_directory / "seed/server.crt")
pool, thread_state = concurrent.futures.ThreadPoolExecutor(8), threading.local()
live_regions = {"east", "west"}
node_names = [f"{region}-{index}" for region in live_regions for index in range(pod_count // PODS_PER_NODE + 1)]


def call_api(method: str, path: str, body: Object | None = None) -> Object:
    if time.monotonic() - getattr(thread_state, "call_time", -60) > 30:
        thread_state.connection = http.client.HTTPSConnection("192.0.2.1", 6443, context=api_context)
    thread_state.call_time = time.monotonic()
    content_type = "application/merge-patch+json" if method == "PATCH" else "application/json"
    headers = {"Authorization": f"Bearer {token}", "Content-Type": content_type}
    thread_state.connection.request(method, path, body and json.dumps(body).encode(), headers)
    response = thread_state.connection.getresponse()
    result: Object = json.load(response)
    assert response.status < 300, result
    return result


def run_epochvol(*arguments: str) -> str:
    return subprocess.check_output([os.environ["EPOCHVOL_BINARY"], *arguments], text=True)


def call_epochvol(method: str, request: Object) -> Object:
    """Calls the controller of north, which is never killed."""
    directory = run_directory / "epochvol/certificates/administrators/kubernetes"
    context = ssl.create_default_context(cafile=directory / "ca-cert.pem")
    context.load_cert_chain(directory / "client-cert.pem", directory / "client-key.pem")
    address = re.findall(r"api_address: (\S+)", pathlib.Path(os.environ["EPOCHVOL_CONFIG"]).read_text())[-1]
    connection = http.client.HTTPSConnection(address, context=context)
    connection.request("POST", f"/epochvol.v1.AdminService/{method}", json.dumps(request), {"Content-Type": "application/json"})
    response = connection.getresponse()
    result: Object = json.load(response)
    assert response.status == 200, result
    return result


def wait_until(is_satisfied: Callable[[], bool], interval_seconds: float) -> None:
    deadline = time.monotonic() + 900
    while not is_satisfied():
        assert time.monotonic() < deadline, "timeout of 900 s"
        time.sleep(interval_seconds)


def create_renewal() -> Object:
    return {"renewTime": datetime.datetime.now(datetime.UTC).strftime("%Y-%m-%dT%H:%M:%S.%fZ")}


def create_node(name: str) -> None:
    labels = {"topology.kubernetes.io/region": name.split("-")[0]}
    capacity = {"pods": "110", "cpu": "64", "memory": "256Gi"}
    status = {"capacity": capacity, "conditions": [{"type": "Ready", "status": "True"}]}
    call_api("POST", "/api/v1/nodes", {"metadata": {"name": name, "labels": labels}, "status": status})
    call_api("POST", LEASES, {"metadata": {"name": name}, "spec": create_renewal()})


def renew_leases() -> None:
    while True:
        for name in node_names:
            if name.split("-")[0] in live_regions:
                call_api("PATCH", f"{LEASES}/{name}", {"spec": create_renewal()})
            time.sleep(8 / len(node_names))


def create_claim(volume: Object) -> None:
    name = volume["name"]
    common = {"accessModes": ["ReadWriteOnce"], "storageClassName": ""}
    source = {"driver": "csi.epochvol.io", "volumeHandle": f"{name}/{volume['id']}"}
    specification = common | {"capacity": {"storage": "16Mi"}, "csi": source, "claimRef": {"namespace": "default", "name": name}}
    call_api("POST", "/api/v1/persistentvolumes", {"metadata": {"name": name}, "spec": specification})
    specification = common | {"volumeName": name, "resources": {"requests": {"storage": "16Mi"}}}
    call_api("POST", CLAIMS, {"metadata": {"name": name}, "spec": specification})


def create_stateful_set(name: str) -> None:
    pod = {
        "containers": [{"name": "db", "image": "none", "volumeMounts": [{"name": "data", "mountPath": "/data"}]}],
        "volumes": [{"name": "data", "persistentVolumeClaim": {"claimName": name}}],
    }
    labels = {"app": name}
    specification = {"selector": {"matchLabels": labels}, "template": {"metadata": {"labels": labels}, "spec": pod}}
    call_api("POST", STATEFUL_SETS, {"metadata": {"name": name}, "spec": specification})


def list_volumes() -> list[Object]:
    volumes: list[Object] = call_epochvol("ListVolumes", {})["volumes"]
    return volumes


def list_bound_pods(region: str) -> list[Object]:
    pods = call_api("GET", f"{PODS}?resourceVersion=0&fieldSelector=spec.nodeName!=,status.phase=Pending")["items"]
    return [pod for pod in pods if pod["spec"]["nodeName"].startswith(region)]


def attach_volumes(pods: list[Object]) -> bool:
    """Returns whether every volume is attached to the node of its pod."""
    hosts = {pod["metadata"]["labels"]["app"]: pod["spec"]["nodeName"] for pod in pods}
    volumes = list_volumes()
    changes = [
        {
            "name": volume["name"], "volumeId": volume["id"], "attachmentVersion": volume["attachmentVersion"],
            "added": {"id": str(random.getrandbits(63)), "host": hosts[volume["name"]]},
        }
        for volume in volumes if "attachments" not in volume
    ]
    if changes:
        call_epochvol("UpdateAttachments", {"changes": changes[:4000]})
    return not changes and all(volume["attachments"][0]["host"] == hosts[volume["name"]] for volume in volumes)


def mark_ready(pod: Object) -> None:
    status = {"phase": "Running", "conditions": [{"type": "Ready", "status": "True"}]}
    call_api("PATCH", f"{PODS}/{pod['metadata']['name']}/status", {"status": status})


def measure_recovery() -> None:
    list(pool.map(create_node, node_names))
    threading.Thread(target=renew_leases, daemon=True).start()
    names = [f"db-{index}" for index in range(pod_count)]
    call_epochvol("CreateVolumes", {"names": names, "sizeBytes": 16 << 20, "region": "east", "standbyRegion": "west"})
    wait_until(lambda: all(volume["protection"] == "protected" for volume in list_volumes()), 2)
    list(pool.map(create_claim, list_volumes()))
    wait_until(lambda: all(claim["status"]["phase"] == "Bound" for claim in call_api("GET", CLAIMS)["items"]), 3)
    list(pool.map(create_stateful_set, names))
    wait_until(lambda: len(list_bound_pods("east")) == pod_count, 5)
    pods = list_bound_pods("east")
    wait_until(lambda: attach_volumes(pods), 1)
    list(pool.map(mark_ready, pods))
    wait_until(lambda: all(item["status"].get("readyReplicas") for item in call_api("GET", STATEFUL_SETS)["items"]), 5)

    start_time = time.monotonic()

    def print_time(event: str) -> None:
        print(f"  {event} after {time.monotonic() - start_time:.1f} s", flush=True)

    live_regions.remove("east")
    run_epochvol("local", "kill", "east")
    wait_until(lambda: bool(list_bound_pods("west")), 1)
    print_time("the first replacement is bound in west")
    wait_until(lambda: len(list_bound_pods("west")) == pod_count, 3)
    print_time(f"all {pod_count} are bound in west")
    assert not any("attachments" in volume for volume in list_volumes()), "a volume is still attached in east"
    events = "/api/v1/namespaces/default/events?fieldSelector=reason=VolumeFailover"
    wait_until(lambda: len({item["involvedObject"]["name"] for item in call_api("GET", events)["items"]}) == pod_count, 3)
    print_time("every claim has its Event")


measure_recovery()
