"""Faults in a fleet that keeps only seconds of its log, and has the rest on a shelf."""

import asyncio
import re
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from .client import Request
from .record import now
from .stage import Stage

WINDOW_S = 4
FIRST_DROP_S = 52
"""Even with so short a window, nodes keep their logs for about a minute."""
SPOILED = 300
OLD_READS = 20
"""Of each committee."""


async def order_a_shelf(stage: Stage) -> None:
    """Order a shelf, and read old certificates until they come from it."""
    window = "--window", f"{WINDOW_S}s", "--shelf", stage.cluster.shelf_file
    await stage.expect("the order is accepted", stage.cluster.order("shelf", "order", *window))
    for _ in range(FIRST_DROP_S // WINDOW_S):
        await asyncio.sleep(WINDOW_S)
        await stage.expect("old decisions are withdrawn", _withdraw_the_old(stage))
    await _read_from_the_shelf(stage)


async def spoil_stores(stage: Stage) -> None:
    """Alter many packs in one store and kill a leader. Once it is mended, take the other away."""
    spoiled, other = stage.rng.sample(stage.cluster.stores, 2)
    true = {pack: pack.read_bytes() for pack in stage.rng.sample(_packs(spoiled), SPOILED)}
    for pack, content in true.items():
        at = stage.rng.randrange(len(content))
        flipped = content[:at] + bytes([content[at] ^ 1]) + content[at + 1 :]
        pack.write_bytes(stage.rng.choice([flipped, content[:at]]))
    victims = await stage.leader_and(0)
    await stage.cluster.kill(victims)
    await _read_from_the_shelf(stage)
    await stage.cluster.start(victims)
    await stage.whole()
    await _await_mending(true)
    with _away([other]):
        await _read_from_the_shelf(stage)


async def refill_without_stores(stage: Stage) -> None:
    """Take both stores away, and wipe a leader and one more."""
    with _away(stage.cluster.stores):
        victims = await stage.leader_and(1)
        await stage.cluster.kill(victims)
        await stage.cluster.wipe(victims)
        await stage.cluster.start(victims)
        await stage.recovery()
        asking = (stage.client.attempt(it, stage.client.pick_node()) for it in _old_reads(stage))
        await asyncio.gather(*asking)
    await _read_from_the_shelf(stage)


async def _withdraw_the_old(stage: Stage) -> None:
    """An open decision keeps its shard's log on the nodes."""
    for committee in stage.load.committees:
        pending = await stage.client.settle(Request("pending", committee.name, "", {"limit": 100}))
        opens = {each.item: each for each in committee.submitted}
        for view in pending.reply["decisions"]:
            if view["opened_ms"] / 1000 < now() - 2 * WINDOW_S:
                await committee.end(committee.accepted(opens[view["id"]], view), "withdraw")


async def _await_mending(true: dict[Path, bytes]) -> None:
    """For as long as it goes on. A few packs are in no list, and stay as they are."""
    before, spoiled = len(true) + 1, len(true)
    while 0 < spoiled < before:
        await asyncio.sleep(2 * WINDOW_S)
        before, spoiled = spoiled, sum(pack.read_bytes() != it for pack, it in true.items())


def _packs(store: Path) -> list[Path]:
    return [it for it in sorted(store.rglob("*")) if it.is_file() and "label" not in it.name]


@contextmanager
def _away(stores: list[Path]) -> Iterator[None]:
    for store in stores:
        store.rename(store.with_suffix(".away"))
    yield
    for store in stores:
        store.with_suffix(".away").rename(store)


def _old_reads(stage: Stage) -> list[Request]:
    """From the first half of each committee's opens."""
    reads = []
    for committee in stage.load.committees:
        opens = [each for each in committee.submitted if each.kind == "open"]
        for each in stage.rng.choices(opens[: len(opens) // 2 + 1], k=OLD_READS):
            reads.append(Request("certificate", committee.name, each.item))
    return reads


async def _read_from_the_shelf(stage: Stage) -> None:
    async def fetches() -> float:
        pages = [await stage.client.attempt(Request("metrics"), node) for node in stage.nodes]
        text = "".join(page.reply for page in pages if page.done)
        return sum(map(float, re.findall(r"^quorate_shelf_fetches\S* (\S+)", text, re.MULTILINE)))

    async def read() -> None:
        before = await fetches()
        while await fetches() <= before:
            await stage.load.settle_all(_old_reads(stage))
            await asyncio.sleep(1)

    await stage.expect("old certificates come from the shelf", read())
