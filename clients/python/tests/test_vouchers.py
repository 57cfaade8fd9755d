"""An export of a vault, as release 0.10.0 wrote it, and with the lines that later ones add."""

import json
import tarfile
from pathlib import Path

import pytest

import quorate

FIXTURE = Path(__file__).parents[3] / "crates/quorate/tests/fixtures/v8-users/files.tar.xz"


@pytest.fixture
def export(tmp_path):
    """The vault's lines, and a function that verifies any such lines."""
    with tarfile.open(FIXTURE) as archive:
        files = {Path(each.name): each for each in archive}

        def read(name):
            return archive.extractfile(files[Path(name)]).read().decode()

        (tmp_path / "cluster.toml").write_text(read("cluster.toml"))
        lines = [json.loads(line) for line in read("audit.jsonl").splitlines()]
    trust = quorate.Cluster.load(tmp_path / "cluster.toml").trust
    first = next(n for n, it in enumerate(lines) if it.get("export", {}).get("committee") == "hot")
    last = next(n for n, it in enumerate(lines) if n > first and "end" in it)
    end = lines[last]["end"]

    def verify(lines):
        whole = [*lines, {"end": {**end, "lines": len(lines)}}]
        (tmp_path / "audit.jsonl").write_text("".join(json.dumps(it) + "\n" for it in whole))
        return quorate.verify_audit(tmp_path / "audit.jsonl", trust, genesis="any")

    return lines[first:last], verify


def test_vouchers_are_verified_and_each_reference_counts_once(export):
    lines, verify = export
    (line,) = [it for it in lines if "voucher" in it]
    assert verify(lines).vouched == 1

    voucher = line["voucher"]
    word = {"reference": voucher["reference"], "transaction": None, "final": False}
    audit = verify([*lines, line, {"payment": word}])
    assert (audit.vouched, audit.unverified["payment"]) == (1, 1)

    with pytest.raises(quorate.Invalid, match="not signed by the vault's gate"):
        verify([*lines, {"voucher": {**voucher, "transaction": None}}])
