"""Runs what the chart renders as processes on this machine. `.ci/chart` calls this.

Each pod is a folder for its volume and a loopback address, which stands in for its name in DNS.
"""

import os
import random
import shutil
import ssl
import subprocess
import sys
import time
import tomllib
import urllib.request
from collections.abc import Callable
from contextlib import ExitStack
from functools import partial
from pathlib import Path
from typing import Any

import yaml

HELM = Path(__file__).resolve().parent
SIGNED = "--key net/fleet/operator.key --yes"
KUBECTL = """#!/bin/sh
# exec --stdin --namespace NAMESPACE POD --container CONTAINER -- COMMAND...
[ -e "volumes/$5/machine" ] && running=node || running=await
[ "$4 $7" = "bank $running" ] && cd "volumes/$5" && shift 8 && exec "$@"
"""
SHELF = """key_file = "shelf.key"
stores.east = { kind = "directory", path = "../../claims/history-1" }
stores.west = { kind = "directory", path = "../../claims/history-2" }
"""


def run(line: str) -> str:
    return subprocess.run(line.split(), check=True, stdout=subprocess.PIPE, text=True).stdout


def until(what: str, holds: Callable[[], bool]) -> None:
    deadline = time.monotonic() + 120
    while not holds():
        assert time.monotonic() < deadline, f"gave up waiting until {what}"
        time.sleep(0.1)


class Pod:
    def __init__(self, name: str, spec: dict[str, Any], address: str) -> None:
        self.spec, self.address = spec, address
        self.host = f"{name}.fleet.bank.svc.cluster.local"
        self.volume = Path("volumes", name)
        self.start()

    def start(self) -> None:
        """Its containers run in turn, as the kubelet runs them."""
        self.volume.mkdir(parents=True, exist_ok=True)
        first, then = (
            " ".join(self.spec[kind][0]["command"]) for kind in ("initContainers", "containers")
        )
        command = ["sh", "-c", f"{first} && exec {then}"]
        settings = self.spec["containers"][0].get("env", [])
        env = os.environ | {it["name"]: str(self.outside(it["value"])) for it in settings}
        with open(f"{self.volume}.log", "a") as log:
            self.process = subprocess.Popen(
                command, cwd=self.volume, env=env, stdout=log, stderr=log, start_new_session=True
            )

    def outside(self, path: str) -> Path:
        """Where a path of the node's container is here. A Secret or a claim is a folder."""
        mounts = self.spec["containers"][0]["volumeMounts"]
        mount = next(it for it in mounts if Path(path).is_relative_to(it["mountPath"]))
        volume = next(it for it in self.spec["volumes"] if it["name"] == mount["name"])
        if "secret" in volume:
            folder = Path("secrets", volume["secret"]["secretName"])
        else:
            folder = Path("claims", volume["persistentVolumeClaim"]["claimName"])
        return folder.absolute() / Path(path).relative_to(mount["mountPath"])

    def kill(self) -> None:
        if self.process.poll() is None:
            os.killpg(self.process.pid, 9)
            self.process.wait()

    def passes(self, probe: str) -> bool:
        """As the kubelet asks: with no token, and trusting any certificate."""
        container = self.spec["containers"][0]
        get = container[probe]["httpGet"]
        port = next(it["containerPort"] for it in container["ports"] if it["name"] == get["port"])
        url = f"{get['scheme'].lower()}://{self.address}:{port}{get['path']}"
        trusting = urllib.request.HTTPSHandler(context=ssl._create_unverified_context())
        direct = urllib.request.ProxyHandler({})
        try:
            urllib.request.build_opener(trusting, direct).open(url, timeout=10).close()
        except OSError:
            return False
        return True


def write_machines(file: str, machines: list[Any], pods: list[Pod]) -> None:
    address_of = {pod.host: pod.address for pod in pods}
    entry = '[[machine]]\nhost = "{}"\nzone = "{}"\n'
    entries = [entry.format(address_of[it["host"]], it["zone"]) for it in machines]
    Path(file).write_text("threads = 1\n" + "".join(entries))


def deliver(pods: list[Pod]) -> None:
    for pod in pods:
        Path("net/machines", pod.address).rename(Path("net/machines", pod.host))
    run(f"{HELM}/deliver net")
    assert not os.listdir("net/machines")


def render(*more: str) -> list[Any]:
    values = ",".join(["image=quorate,zones.a=2,zones.b=2,zones.c=1", *more])
    run(f"helm lint --strict {HELM}/quorate --set {values}")
    text = run(f"helm template fleet {HELM}/quorate --namespace bank --set {values}")
    return list(yaml.safe_load_all(text))


def give_shelf(pods: list[Pod]) -> None:
    """Makes the Secret and the claims, and upgrades the chart. Pods see that once they restart."""
    rendered = render("shelf.secret=old,shelf.claims.east=history-1,shelf.claims.west=history-2")
    sets = {it["metadata"]["name"]: it["spec"] for it in rendered if it["kind"] == "StatefulSet"}
    for pod in pods:
        pod.spec = sets[pod.volume.name.rpartition("-")[0]]["template"]["spec"]
    for folder in ("/etc/quorate/shelf", "/mnt/shelf/east", "/mnt/shelf/west"):
        pods[0].outside(folder).mkdir(parents=True)
    Path("secrets/old/shelf.toml").write_text(SHELF)
    run("quorate fleet shelf new-key --out secrets/old/shelf.key")


def has_pack(store: Path) -> bool:
    return any(store.glob("*/*/*-*"))


def check(stack: ExitStack) -> None:
    rendered = render()
    assert render("shelf=null") == rendered, "the values of an earlier chart no longer do"
    subnet = f"127.{random.randrange(100, 200)}.{random.randrange(250)}"
    pods: list[Pod] = []
    for each in (it for it in rendered if it["kind"] == "StatefulSet"):
        for nth in range(each["spec"]["replicas"]):
            name, spec = f"{each['metadata']['name']}-{nth}", each["spec"]["template"]["spec"]
            pods.append(Pod(name, spec, f"{subnet}.{len(pods) + 1}"))
            stack.callback(pods[-1].kill)
    # Kubernetes leaves a set that has no pod out of its count, so only a whole number holds.
    budget = next(it["spec"] for it in rendered if it["kind"] == "PodDisruptionBudget")
    assert (budget.get("minAvailable"), budget.get("maxUnavailable")) == (len(pods) - 1, None)
    listing = next(it["data"]["fleet.toml"] for it in rendered if it["kind"] == "ConfigMap")
    machines = tomllib.loads(listing)["machine"]

    def are_ready() -> bool:
        return all(pod.passes("readinessProbe") for pod in pods)

    write_machines("fleet.toml", machines, pods)
    run("quorate cluster found fleet.toml --out net")
    Path("net/machines").rename("later")
    Path("net/machines").mkdir()
    Path("later", pods[0].address).rename(Path("net/machines", pods[0].address))
    # This copy stays, as if the delivery had been cut short.
    shutil.copytree(Path("net/machines", pods[0].address), Path("later", pods[0].host))
    deliver(pods[:1])
    until("a lone node lives", lambda: pods[0].passes("livenessProbe"))
    assert not pods[0].passes("readinessProbe")
    Path("later").replace("net/machines")
    deliver(pods[1:])
    until("every pod is ready", are_ready)
    run("quorate key generate ann.key")
    run("quorate committee found treasury ann.pub --threshold 1 --key ann.key --yes")
    run("quorate decision open treasury wages --reference may --approve --key ann.key --yes")

    give_shelf(pods)

    # The power fails, and the first zone's volumes are lost.
    for pod in pods:
        pod.kill()
    for pod in pods[:2]:
        shutil.rmtree(pod.volume)
    for pod in pods:
        pod.start()
    write_machines("new.toml", machines[:2], pods)
    until("three live", lambda: all(pod.passes("livenessProbe") for pod in pods[2:]))
    until("they meet", lambda: "cluster revive" in run("quorate fleet status"))
    run("quorate cluster revive --dir net 0,1 --fleet new.toml")
    deliver(pods[:2])
    until("the new ones live", lambda: all(pod.passes("livenessProbe") for pod in pods))
    run(f"quorate fleet revive net/reviving.json {SIGNED}")
    until("every pod is ready again", are_ready)
    run("quorate fleet status --healthy --wait 120s")
    assert "approved" in run("quorate decision list treasury --all")

    run(f"quorate fleet shelf order --shelf secrets/old/shelf.toml --window 4s {SIGNED}")
    for store in ("/mnt/shelf/east", "/mnt/shelf/west"):
        until(f"{store} has a pack", partial(has_pack, pods[0].outside(store)))
    assert "lacks" not in run("quorate fleet shelf status")


def main() -> None:
    os.chdir(sys.argv[1])
    Path("kubectl").write_text(KUBECTL)
    Path("kubectl").chmod(0o755)
    os.environ["PATH"] = f"{os.getcwd()}:{HELM.parent}/container:{os.environ['PATH']}"
    os.environ.update(QUORATE_HOME="home", QUORATE_CLUSTER="net/cluster.toml")
    with ExitStack() as stack:
        check(stack)
    print("the chart's pods found a fleet, outlive a power cut and a zone, and use a shelf")


if __name__ == "__main__":
    main()
