"""The check's own damage leaves out what is past repair, and nothing else."""

from pathlib import Path
from random import Random

from quorate_audit.damage import FLIPPED_BYTES, damage

RECORDS = 10


def frame(size: int) -> bytes:
    return size.to_bytes(4, "little") + b"c" * 8 + b"x" * size


# Each record has 40 bytes in either file, and each batch has 40 bytes of entries too.
HEAD = b"QRTS" + b"p" * 12 + frame(12)
BATCH = b"QRTB" + (40).to_bytes(8, "little") + b"c" * 4 + b"e" * 40 + frame(12)
COPY = b"QRTT" + frame(24)


def beside_a_spoilt_copy(data: Path, is_sealed: bool) -> set[tuple[int, int]]:
    """How many bytes of a record, and of its entries, were ever wrong while its copy was spoilt."""
    (data / "log").mkdir()
    segment = HEAD + BATCH * (RECORDS - 1) + b"seal" * is_sealed
    twin = COPY * (RECORDS + is_sealed)
    files = {data / "log/1.log": segment, data / "log/1.twin": twin}
    seen = set()
    for seed in range(300):
        for path, content in files.items():
            path.write_bytes(content + bytes(100))
        damage(data, Random(seed))
        in_segment, in_twin = (
            [at for at, byte in enumerate(content) if byte != spoilt[at]]
            for content, spoilt in ((content, path.read_bytes()) for path, content in files.items())
        )
        assert len(in_segment) == len(in_twin) == FLIPPED_BYTES
        for record in {at // len(COPY) for at in in_twin} - {RECORDS}:
            start = len(HEAD) + (record - 1) * len(BATCH) if record else 0
            within = [at - start for at in in_segment if 0 <= at - start < (80 if record else 40)]
            in_entries = sum(16 <= at < 56 for at in within) if record else 0
            seen.add((len(within) - in_entries, in_entries))
    return seen


def test_an_open_segment_and_its_twin_never_lose_the_same_record(tmp_path: Path) -> None:
    seen = beside_a_spoilt_copy(tmp_path, is_sealed=False)
    assert {in_record for in_record, _ in seen} == {0, 1}
    assert {(0, 2), (1, 1)} <= seen


def test_a_sealed_one_and_its_twin_do(tmp_path: Path) -> None:
    assert (2, 0) in beside_a_spoilt_copy(tmp_path, is_sealed=True)


def test_any_one_copy_of_a_roll_stays_sound(tmp_path: Path) -> None:
    (tmp_path / "log").mkdir()
    copies = [tmp_path / f"log/{number}.roll" for number in (7, 8, 9)]
    survivors = set()
    for seed in range(20):
        for path in copies:
            path.write_bytes(HEAD)
        damage(tmp_path, Random(seed))
        [sound] = [path for path in copies if path.read_bytes() == HEAD]
        survivors.add(sound)
    assert survivors == set(copies)
