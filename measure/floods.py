"""What floods of votes by passkeys, by wallets and in batches cost another tenant.

    python measure/floods.py BINARY --floods none passkey_votes wallet_votes,batch_votes

The other tenant plays a fraction of peak.toml on 400 committees, on a fresh cluster of five nodes.
"""

import argparse
import json
import random
import re
import subprocess
import tempfile
from pathlib import Path

PEAK = Path(__file__).resolve().parent.parent / "workloads" / "peak.toml"


def play(binary: str, flood: str, seconds: str, scale: str) -> str:
    text = re.sub(r"(?m)^committees = .*$", "committees = 400", PEAK.read_text())
    flags = ["--duration", seconds, "--scale", scale, "--seed", str(random.randrange(10**6))]
    flags += [] if flood == "none" else [f"--abuser={flood}"]
    with tempfile.NamedTemporaryFile("w", suffix=".toml") as workload:
        print(re.sub(r"(?m)^warmup_s = .*$", "warmup_s = 2", text), file=workload, flush=True)
        command = [binary, "bench", workload.name, "--nodes", "5", "--json", *flags]
        report = json.loads(subprocess.run(command, capture_output=True, check=False).stdout)
    judged = {
        name: sum(words.get(it, 0) for it in ("done", "decision_ended", "proposal_ended"))
        for name, words in (report.get("abuses") or {}).items()
    }
    p50, p99 = report["p50_ms"]["vote"], report["p99_ms"]["vote"]
    return (
        f"{report['decisions_per_s']:.0f}/s vote p50 {p50:.1f} p99 {p99:.1f}"
        f" unanswered {report['unanswered']} violations {report['violations']} beside {judged}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("binary")
    every_kind = "passkey_votes,wallet_votes,batch_votes"
    parser.add_argument("--floods", nargs="+", default=["none", every_kind])
    parser.add_argument("--seconds", default="30")
    parser.add_argument("--scale", default="0.2")
    args = parser.parse_args()
    for flood in args.floods:
        print(play(args.binary, flood, args.seconds, args.scale), flush=True)


if __name__ == "__main__":
    main()
