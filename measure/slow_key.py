"""How much of a slow key's rate gets decisions approved, when it is offered twice that rate.

The goal is 90%. Only the middle half of the run counts, since the signer's queue is short at the
start, and has the key to itself at the end. It needs OpenSSL.
"""

import argparse
import shlex
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from desk import Desk, open_desk

APPROVE = "import sys, json\nfor line in sys.stdin: print(json.loads(line)['id'], 'approve')"


def be_the_key(rate: float, verb: str) -> None:
    """A `kept-command:` that signs one message at a time, each in `1 / rate` seconds."""
    if verb == "public-key":
        print(Path("hsm.pub").read_text())
        return
    for line in sys.stdin:
        done = time.monotonic() + 1 / rate
        number, message = line.split()
        Path("message").write_bytes(bytes.fromhex(message))
        sign = shlex.split("openssl pkeyutl -sign -inkey hsm.key -rawin -in message")
        signature = subprocess.check_output(sign)
        time.sleep(max(0, done - time.monotonic()))
        print(number, signature.hex(), flush=True)


def measure(desk: Desk, rate: float, seconds: int, life: str) -> tuple[int, int]:
    """Returns how many decisions of the middle half were approved, and how many it had."""
    signers = "-k hsm.key -k backend.key --yes"
    desk.run(f"quorate committee found v hsm.pub --opener backend.pub --threshold 1 {signers}")
    key = "kept-command:" + shlex.join([sys.executable, __file__, "--be-the-key", str(rate)])
    program = [sys.executable, "-u", "-c", APPROVE]
    desk.start(
        "signer", shlex.join(["quorate", "signer", "-k", key, "--long-lived", "--", *program])
    )
    time.sleep(1)

    opening = f"quorate decision open v pay --life {life} -k backend.key --yes"
    count, started, opens = round(2 * rate * seconds), time.monotonic(), []
    with ThreadPoolExecutor(32) as pool:
        for n in range(count):
            time.sleep(max(0, started + n / (2 * rate) - time.monotonic()))
            opens.append(pool.submit(desk.json, f"{opening} --reference {n}"))
    if time.monotonic() - started > seconds + 1:
        raise RuntimeError("this machine cannot open decisions at twice the key's rate")

    def outcome(decision: str) -> str:
        while (now := desk.json(f"quorate decision show v {decision}")["outcome"]) == "open":
            time.sleep(0.5)
        return str(now)

    outcomes = [outcome(it.result()["id"]) for it in opens[count // 4 : -count // 4]]
    return outcomes.count("approved"), len(outcomes)


def main() -> None:
    if sys.argv[1:2] == ["--be-the-key"]:
        be_the_key(float(sys.argv[2]), sys.argv[3])
        return
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("--rate", type=float, default=10, help="the key's signatures a second")
    parser.add_argument("--seconds", type=int, default=60)
    parser.add_argument("--life", default="3s", help="of each decision")
    args = parser.parse_args()
    with open_desk(args.binary, 3, "hsm", "backend") as desk:
        approved, offered = measure(desk, args.rate, args.seconds, args.life)
    share = 100 * approved / (offered / 2)
    print(f"{approved} of {offered} were approved, which is {share:.1f}% of the key's rate")


if __name__ == "__main__":
    main()
