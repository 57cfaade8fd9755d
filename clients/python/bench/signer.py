"""Times one `quorate signer` under a steady load: python bench/signer.py QUORATE CLUSTER_TOML RATE

The signer's vote alone approves each decision. Other processes open RATE of them a second.
"""

from __future__ import annotations

import re
import secrets
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from urllib.request import urlopen

from quorate import Client, Config, Decision, Member, PrivateKey

SECONDS, WARM_UP_S = 20, 4
OPENS_PER_PROCESS = 2_500
BATCH = 250
POLICY = """
import json, sys
for line in sys.stdin:
    print(json.loads(line)["id"], "approve", flush=True)
"""


def open_steadily(cluster: str, name: str, key_file: Path, rate: float) -> int:
    key, opened = PrivateKey.load(key_file), 0
    with Client(cluster) as client:
        committee, began = client.committee(name), time.monotonic()
        while (elapsed := time.monotonic() - began) < SECONDS:
            time.sleep(max(0, opened / rate - elapsed))
            results = committee.open_many(
                (secrets.token_bytes(100) for _ in range(BATCH)), key, no_reference=True
            )
            opened += sum(isinstance(it, Decision) for it in results)
    return opened


def approvals(address: str) -> int:
    with urlopen(f"{address}/metrics") as page:
        return int(re.findall(r"\nquorate_signer_approvals_total (\d+)", page.read().decode())[0])


def measure(cluster: str, name: str, opener_file: Path, rate: int, address: str) -> None:
    processes = -(-rate // OPENS_PER_PROCESS)
    with ProcessPoolExecutor(processes) as pool:
        share = (cluster, name, opener_file, rate / processes)
        openers = [pool.submit(open_steadily, *share) for _ in range(processes)]
        time.sleep(WARM_UP_S)
        before, began = approvals(address), time.monotonic()
        time.sleep(SECONDS - WARM_UP_S)
        votes_per_s = (approvals(address) - before) / (time.monotonic() - began)
        opened = sum(it.result() for it in openers)
    behind = opened - approvals(address)
    print(f"{opened:,} opened; {votes_per_s:,.0f} votes a second; {behind:,} behind at the end")


def main() -> None:
    quorate, cluster, rate = sys.argv[1:]
    name, voter, opener = "c" + secrets.token_hex(8), PrivateKey.generate(), PrivateKey.generate()
    members = Member.voter("bot", voter.public_key), Member.opener("app", opener.public_key)
    with Client(cluster) as client:
        client.found(name, Config.of(members, threshold=1), [voter, opener])
    with tempfile.TemporaryDirectory() as folder:
        voter_file, opener_file = Path(folder, "bot.key"), Path(folder, "app.key")
        voter.save(voter_file)
        opener.save(opener_file)
        command = [quorate, "signer", "-c", cluster, "--key", str(voter_file), "--long-lived"]
        command += ["--listen", "127.0.0.1:0", "--", sys.executable, "-c", POLICY]
        with subprocess.Popen(
            command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True
        ) as signer:
            try:
                address = re.findall(r"http://\S+", next(signer.stderr or iter(())))[0]
                measure(cluster, name, opener_file, int(rate), address)
            finally:
                signer.terminate()


if __name__ == "__main__":
    main()
