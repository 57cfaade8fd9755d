"""Faults against reports: a committee freezes on them, and thaws only once it has settled them."""

import asyncio

from . import configs, faults, wire
from .client import Request
from .record import REPORTED_PREFIX, Call
from .signing import LONG_LIFE_MS, Keyring
from .stage import Stage
from .wire import Json


class Theft:
    """One key of four is stolen. Its thief reports an honest one, and the others report his."""

    def __init__(self, stage: Stage, shard: int, stop_threshold: int | None) -> None:
        self._client, self._keys = stage.client, Keyring(stage.rng)
        self._name = stage.new_name(REPORTED_PREFIX, shard)
        self._first = configs.of_equals(stage.cluster.access.network, self._name, self._keys)
        if stop_threshold:
            self._first["config"]["stop_threshold"] = stop_threshold
        self._thief, *self._honest = wire.voters(self._first)

    async def begin(self) -> None:
        """Leaves it short of a freeze."""
        self._first = await self._client.stamped(self._first)
        await self._send("found", self._keys.found(self._first))
        await self._report(self._honest[0], self._thief)
        await self._report(self._thief, self._honest[0])

    async def freeze(self) -> None:
        await self._send("reports")
        await asyncio.gather(*(self._report(self._thief, key) for key in self._honest))

    async def thaw(self, pardons: bool) -> None:
        """Every thaw but the last leaves a report standing, or lacks an approval."""
        frozen = (await self._send("reports")).reply["epoch"]
        frozen, thief = wire.without_nulls(frozen), [self._thief]
        if frozen["config"]["frozen"]:
            await self._enact(configs.settled(frozen, [], []), self._honest)
            await self._enact(rival := configs.settled(frozen, [], thief), self._honest)
            await self._enact(configs.settled(frozen, thief, []), self._honest)
            await self._enact(configs.settled(frozen, thief, self._honest[:1]), self._honest[:2])
            ways = ([], [*thief, self._honest[0]]) if pardons else (thief, self._honest[:1])
            await self._enact(thawed := configs.settled(frozen, *ways), self._honest)
            if pardons:
                # The rival's pardon has the same number, as one that a restore lost may have.
                await asyncio.gather(*(self._report(self._thief, by, rival) for by in self._honest))
                await self._report(self._honest[1], self._thief, thawed)
        await asyncio.gather(*(self._report(self._thief, key) for key in self._honest))
        await self._send("chain", {"from": 1})

    async def _report(self, stolen: str, reporter: str, epoch: Json = None) -> None:
        await self._send("report", self._keys.report(epoch or self._first, stolen, reporter))

    async def _enact(self, proposed: Json, approvers: list[str]) -> None:
        while True:
            generation = wire.generation_in((await self._send("epoch")).reply)
            signed = self._keys.propose(
                proposed, approvers[0], generation, LONG_LIFE_MS, LONG_LIFE_MS
            )
            item = wire.proposal_id(signed["body"])
            message = wire.vote_message("proposal", proposed["parent"], item, "approve")
            approvals = [self._keys.endorse(key, message) for key in approvers]
            call = await self._send("enact", {"proposal": signed, "approvals": approvals}, item)
            if call.refusal not in ("interrupted", "wrong_generation"):
                return

    async def _send(self, kind: str, content: Json = None, item: str = "") -> Call:
        return await self._client.settle(Request(kind, self._name, item, content))


async def report_amid_crashes(stage: Stage) -> None:
    """Report keys, freeze and thaw, with a minority and then every node killed in between."""
    await _report_amid(stage, faults.kill_minority, faults.kill_all)


async def report_beside_lost_shards(stage: Stage) -> None:
    """Report keys, freeze and thaw, with a whole shard wiped in between."""
    await _report_amid(stage, faults.wipe_shard, faults.wipe_shard)


async def _report_amid(stage: Stage, first: faults.Fault, second: faults.Fault) -> None:
    thefts = [Theft(stage, shard, stop) for shard in stage.placement for stop in (None, 2)]
    await stage.expect("reports are taken", asyncio.gather(*(each.begin() for each in thefts)))
    await stage.suffer(first)
    await stage.expect("reports freeze", asyncio.gather(*(each.freeze() for each in thefts)))
    await stage.suffer(second)
    thaws = (each.thaw(pardons=at % 3 == 0) for at, each in enumerate(thefts))
    await stage.expect("thaws are answered", asyncio.gather(*thaws))
