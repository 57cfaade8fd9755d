"""Flips bytes in every file of a node's stores, and stays within what the node must repair.

A node is past repair if its open segment and that segment's twin have lost the same record. The
segment loses a record to two wrong bytes, since one is corrected. So the twin's bytes are drawn
from its other records. No peer has a roll, so one of its three copies stays sound. All other
damage is drawn freely. The formats are those of crates/store/README.md.
"""

from collections.abc import Collection, Iterator
from pathlib import Path
from random import Random

FLIPPED_BYTES = 8
_COPIES_OF_A_ROLL = 3
_PREAMBLE_BYTES, _FRAME_HEADER_BYTES, _BATCH_HEADER_BYTES = 16, 12, 16


def damage(data: Path, rng: Random) -> None:
    """Damages the written part of each file in the folders of this data directory."""
    sound = {path: path.read_bytes() for path in sorted(data.glob("*/**/*")) if path.is_file()}
    flipped: dict[Path, list[int]] = {}
    # The copies of a roll have consecutive numbers, so just one leaves this remainder.
    sound_roll = rng.randrange(_COPIES_OF_A_ROLL)
    # A segment sorts before its twin.
    for path, content in sound.items():
        if path.suffix == ".roll" and int(path.stem) % _COPIES_OF_A_ROLL == sound_roll:
            continue
        spared: set[int] = set()
        if path.suffix == ".twin" and (segment := path.with_suffix(".log")) in sound:
            spared = _last_copies(content, sound[segment], flipped[segment])
        flipped[path] = _draw(len(content.rstrip(b"\0")), spared, rng)
        spoilt = bytearray(content)
        for offset in flipped[path]:
            spoilt[offset] ^= 0xFF
        path.write_bytes(spoilt)


def _draw(written: int, spared: set[int], rng: Random) -> list[int]:
    offsets = [it for it in range(written) if it not in spared] if spared else range(written)
    return rng.sample(offsets, min(FLIPPED_BYTES, len(offsets)))


def _last_copies(twin: bytes, segment: bytes, flipped: Collection[int]) -> set[int]:
    """The offsets in a twin of the records that its segment has lost, if that segment is open."""
    copies, originals = list(_twin_records(twin)), list(_segment_records(segment))
    is_sealed = len(copies) > len(originals)
    return {
        offset
        for copy, parts in zip(copies, originals, strict=False)
        if not is_sealed and sum(it in part for it in flipped for part in parts) > 1
        for offset in copy
    }


def _twin_records(twin: bytes) -> Iterator[range]:
    start = 0
    while twin.startswith(b"QRTT", start):
        yield range(start, end := _frame_end(twin, start + 4))
        start = end


def _segment_records(segment: bytes) -> Iterator[list[range]]:
    """The head, and then each batch without its entries, which are fetched from peers."""
    start = _frame_end(segment, _PREAMBLE_BYTES)
    yield [range(start)]
    while segment.startswith(b"QRTB", start):
        entries = start + _BATCH_HEADER_BYTES
        changes = entries + int.from_bytes(segment[start + 4 : start + 12], "little")
        yield [range(start, entries), range(changes, end := _frame_end(segment, changes))]
        start = end


def _frame_end(content: bytes, start: int) -> int:
    return start + _FRAME_HEADER_BYTES + int.from_bytes(content[start : start + 4], "little")
