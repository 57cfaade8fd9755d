"""Faults against recorded holds: a shard with every kind of hold, and with none, is lost."""

import asyncio
from functools import partial

from . import configs, faults, wire
from .client import Request, attestation_of
from .record import HELD_PREFIX, Call, Hold, now
from .signing import LONG_LIFE_MS, Keyring
from .stage import Stage
from .wire import Json

READS_PER_S = 60


class _Vault:
    """Four members, of whom the last is suspected."""

    def __init__(self, stage: Stage, shard: int, is_locked: bool) -> None:
        self._client, self._keys = stage.client, Keyring(stage.rng)
        self.hold = Hold(name := stage.new_name(HELD_PREFIX, shard))
        of = stage.cluster.access.network, name, self._keys
        self._live = configs.locked(*of, LONG_LIFE_MS) if is_locked else configs.of_equals(*of)
        *self._honest, self._suspect = wire.voters(self._live)
        self.approval = ""

    async def found(self) -> None:
        self._live = await self._client.stamped(self._live)
        await self._send("found", self._keys.found(self._live))
        await self.approve_a_decision()

    async def approve_a_decision(self) -> None:
        signed = self._keys.open(self._live, self._honest[0], await self._generation())
        item = wire.decision_id(signed["body"])
        await self._send("open", signed, item)
        await self._vote("decision", item, self._honest[:2], "approve")
        self.approval = item

    async def revoke(self, approvers: int, is_vetoed: bool = False) -> None:
        """Three approvers are a quorum."""
        item = await self._propose(configs.revoking(self._live, self._suspect))
        await self._vote("proposal", item, self._honest[:2], "approve")
        if approvers == 3:
            self.hold.asked = now()
            await self._vote("proposal", item, self._honest[2:], "approve")
            self.hold.reported = now()
        if is_vetoed:
            await self._vote("proposal", item, [self._suspect, self._honest[0]], "veto")

    async def report(self) -> None:
        await self._send("report", self._keys.report(self._live, self._suspect, self._honest[0]))

    async def remove_the_reported(self) -> None:
        await self.report()
        self.hold.asked = now()
        await self._rotate(configs.without(self._live, self._suspect))
        self.hold.reported = now()

    async def pardon(self) -> None:
        self.hold.pardon_asked = now()
        await self._rotate(configs.settled(self._live, [], [self._suspect]))
        self.hold.pardon_reported = now()

    async def _rotate(self, proposed: Json) -> None:
        await self._vote("proposal", await self._propose(proposed), self._honest, "approve")
        self._live = proposed

    async def _propose(self, proposed: Json) -> str:
        signed = self._keys.propose(
            proposed, self._honest[0], await self._generation(), LONG_LIFE_MS, LONG_LIFE_MS
        )
        return (await self._send("propose", signed, wire.proposal_id(signed["body"]))).item

    async def _vote(self, subject: str, item: str, voters: list[str], choice: str) -> None:
        for voter in voters:
            await self._send(
                "vote", self._keys.vote(self._live, subject, item, voter, choice), item
            )

    async def _generation(self) -> Json:
        return wire.generation_in((await self._send("epoch")).reply)

    async def _send(self, kind: str, content: Json = None, item: str = "") -> Call:
        return await self._client.settle(Request(kind, self.hold.committee, item, content))


async def hold_through_losses(stage: Stage) -> None:
    """Hold committees in every way, and cut off, roll back and wipe their shard. Pardon some."""
    committee = stage.any_committee()
    cell, shard = stage.replicas(committee), stage.shard(committee)
    locked = _, short, waiting, vetoed = [_Vault(stage, shard, True) for _ in range(4)]
    plain = reported, *removed = [_Vault(stage, shard, False) for _ in range(4)]
    vaults = [*locked, *plain]
    await stage.expect("the foundings", asyncio.gather(*(each.found() for each in vaults)))
    reading = stage.client.spawn(_keep_reading(stage, vaults))
    try:
        kept_until = now()
        await stage.cluster.snapshot(cell)
        causes = [short.revoke(2), waiting.revoke(3), vetoed.revoke(3, is_vetoed=True)]
        causes += [reported.report(), *(each.remove_the_reported() for each in removed)]
        await stage.expect("holds begin", asyncio.gather(*causes))
        await stage.expect("a pardon executes", removed[0].pardon())
        for loss in (partial(_lose, cell=cell, kept_until=at) for at in (kept_until, 0.0)):
            await stage.suffer(loss)
            approving = (each.approve_a_decision() for each in vaults)
            await stage.expect("decisions are approved", asyncio.gather(*approving))
            await stage.hold()
            if removed[1].hold.pardon_asked > now():
                await stage.expect("a pardon executes", removed[1].pardon())
        await stage.suffer(faults.kill_all)
    finally:
        reading.cancel()
        for each in vaults:
            stage.recorder.add(each.hold)


async def _lose(stage: Stage, cell: set[int], kept_until: float) -> None:
    """Rolls the disks back to that time, or wipes them. Meanwhile only witnesses can answer."""
    async with stage.losing(cell, kept_until):
        await stage.cluster.kill(cell)
        await stage.reads(stage.others(cell))
        await stage.hold()
        await (stage.cluster.roll_back if kept_until else stage.cluster.wipe)(cell)
        await stage.cluster.start(cell)
        if not kept_until:
            await faults.accept_loss(stage, cell)


async def _keep_reading(stage: Stage, vaults: list[_Vault]) -> None:
    rng = stage.rng
    while True:
        vault = rng.choice(vaults)
        name = vault.hold.committee
        reads = Request("epoch", name), Request("decision", name, vault.approval)
        read = rng.choice([*reads, attestation_of(name, rng)])
        stage.client.spawn(stage.client.attempt(read, rng.choice(stage.nodes), patience_s=5))
        await asyncio.sleep(1 / READS_PER_S)
