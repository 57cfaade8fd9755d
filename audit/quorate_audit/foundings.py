"""Faults against stamps: foundings are signed in one generation, and sent in it or in the next."""

import asyncio

from . import configs, faults, wire
from .client import Request
from .record import FOUNDED_PREFIX
from .signing import Keyring
from .stage import Stage

OF_EACH_KIND = 8
RACE_S = 0.06


async def found_across_generations(stage: Stage) -> None:
    """Send foundings before, amid and after a power cut, and then the wipe of their shard."""
    committee = stage.any_committee()
    cell, sent = stage.replicas(committee), list[Request]()
    for wiped in (set(), cell):
        drafts = (_draft(stage, stage.shard(committee)) for _ in range(3 * OF_EACH_KIND))
        signed = await stage.expect("foundings are drafted", asyncio.gather(*drafts))
        early, racing = signed[:OF_EACH_KIND], signed[OF_EACH_KIND : 2 * OF_EACH_KIND]
        await _send(stage, early)
        for each in racing:
            stage.client.spawn(stage.client.attempt(each, stage.rng.choice(stage.nodes)))
            await asyncio.sleep(RACE_S / len(racing))
        async with stage.noting_restarts(), stage.losing(wiped):
            await stage.cluster.kill(victims := wiped or stage.nodes)
            await stage.cluster.wipe(wiped)
            await stage.cluster.start(victims)
            if wiped:
                await faults.accept_loss(stage, wiped)
        sent += signed
        await _send(stage, sent)


async def _draft(stage: Stage, shard: int) -> Request:
    """A few have no stamp, or one of a generation that never was."""
    keys, name = Keyring(stage.rng), stage.new_name(FOUNDED_PREFIX, shard)
    bare = configs.of_equals(stage.cluster.access.network, name, keys)
    made_up = wire.with_stamps(bare, [wire.stamp(stage.rng.randbytes(16).hex())])
    [genesis] = stage.rng.choices([await stage.client.stamped(bare), bare, made_up], [8, 1, 1])
    return Request("found", name, "", keys.found(genesis))


async def _send(stage: Stage, foundings: list[Request]) -> None:
    async def send(founding: Request) -> None:
        generation = Request("founding", founding.committee)
        for request in (generation, founding, generation, Request("epoch", founding.committee)):
            await stage.client.settle(request)

    await stage.expect("foundings are answered", asyncio.gather(*map(send, foundings)))
