"""Payers for U, who sign their opens anew, send old ones again, and vote on whatever they get."""

import asyncio
from dataclasses import replace
from itertools import count
from random import Random

from . import configs, wire
from .client import Client, Request
from .committee import SHORT_LIFE_MS, Committee
from .record import REFERENCED_PREFIX
from .signing import LONG_LIFE_MS, Keyring
from .wire import Json

PAYMENTS_IN_FLIGHT = 2
RECENT = 6
THAWED_MEAN_S = 6
_SPELLINGS = ("w-{}", "W-{}", "w/{}?a=%41#", "支払 {}", "é" * 60 + "{}")
"""Each is another reference, since they are compared byte for byte."""


class Payer:
    """One committee whose members never change, on the shard of one of the load's."""

    def __init__(self, beside: Committee, shards: int, client: Client, rng: Random) -> None:
        names = (f"{REFERENCED_PREFIX}{number}" for number in count())
        shard = wire.shard_of(beside.name, shards)
        self.name = next(name for name in names if wire.shard_of(name, shards) == shard)
        self._beside = beside
        self._client = client
        self._rng = rng
        self._keys = Keyring(rng)
        self._epoch = configs.of_equals(beside.live["network"], self.name, self._keys)
        if beside.has_stoppers:
            self._epoch["config"]["stoppers"] = [self._epoch["config"]["members"][1]["name"]]
        self._epochs: dict[str, Json] = {}
        self._references: list[str] = []
        self._opens: list[Request] = []

    async def start(self) -> None:
        self._epoch = await self._client.stamped(self._epoch)
        self._epochs[wire.epoch_hash(self._epoch)] = self._epoch
        await self._client.settle(Request("found", self.name, "", self._keys.found(self._epoch)))
        for _ in range(PAYMENTS_IN_FLIGHT):
            self._client.spawn(self._keep_paying())
        self._client.spawn(self._keep_freezing())

    def everything_again(self) -> list[Request]:
        reads = [Request("decision", self.name, each.item) for each in self._opens]
        return self._opens + reads + list(map(self._read_of, self._references))

    async def _keep_paying(self) -> None:
        rng = self._rng
        while True:
            if not self._references or rng.random() < 0.4:
                number, spelling = divmod(len(self._references), len(_SPELLINGS))
                self._references.append(_SPELLINGS[spelling].format(number))
            reference = rng.choice(rng.choice([self._references, *[self._references[-2:]] * 3]))
            await asyncio.gather(*(self._pay(reference) for _ in range(rng.randint(1, 2))))
            await self._client.settle(self._read_of(reference))
            if self._opens:
                await self._open_and_vote(rng.choice(self._opens[-RECENT:]))
            await asyncio.sleep(rng.uniform(0.2, 0.8))

    async def _keep_freezing(self) -> None:
        while True:
            await asyncio.sleep(self._rng.expovariate(1 / THAWED_MEAN_S))
            async with self._beside.rotating:
                await self._set_frozen(True)
                await asyncio.gather(*map(self._pay, self._references[-2:]))
                await self._set_frozen(False)

    async def _set_frozen(self, frozen: bool) -> None:
        while True:
            live = await self._client.settle(Request("epoch", self.name))
            if not live.done or live.reply["frozen"] == frozen:
                return
            parent = self._epochs[live.reply["hash"]]
            proposed = configs.frozen(parent) if frozen else configs.thawed(parent)
            if self._client.is_restored:
                proposed = configs.after_restore(parent, proposed)
            self._epochs[wire.epoch_hash(proposed)] = proposed
            voters, generation = wire.voters(parent), wire.generation_in(live.reply)
            signed = self._keys.propose(proposed, voters[0], generation, LONG_LIFE_MS)
            item = wire.proposal_id(signed["body"])
            await self._client.settle(Request("propose", self.name, item, signed))
            for voter in voters[:3]:
                vote = self._keys.vote(parent, "proposal", item, voter, "approve")
                await self._client.settle(Request("vote", self.name, item, vote))

    async def _pay(self, reference: str) -> None:
        live, rng = await self._client.settle(Request("epoch", self.name)), self._rng
        if not live.done:
            return
        brief = rng.random() < 0.3 and not self._beside.only_votes
        signed = self._keys.open(
            self._epoch,
            rng.choice(wire.voters(self._epoch)),
            wire.generation_in(live.reply),
            SHORT_LIFE_MS if brief else LONG_LIFE_MS,
            content={"reference": reference, "payload": rng.choice(["01", "01", "01", "02"])},
        )
        self._opens.append(Request("open", self.name, wire.decision_id(signed["body"]), signed))
        await self._open_and_vote(self._opens[-1])

    async def _open_and_vote(self, request: Request) -> None:
        call, rng = await self._client.settle(request), self._rng
        if not call.done:
            return
        given = replace(request, item=call.reply.get("id") or request.item)
        judge = self._epochs[call.reply["epoch_hash"]]
        if given.item != request.item and rng.random() < 0.3:
            await self._vote(request, judge, "approve")
        if call.reply["tally"]["outcome"] == "open":
            choice = rng.choice(["approve", "reject", "reject", "withdraw", "wait"])
            if choice != "wait" and not (choice == "withdraw" and self._beside.only_votes):
                await self._vote(given, judge, choice)

    async def _vote(self, opened: Request, judge: Json, choice: str) -> None:
        """Two approve or three reject. Anybody's withdrawal is tried, since any may have opened."""
        for voter in wire.voters(self._epoch):
            vote = self._keys.vote(judge, "decision", opened.item, voter, choice)
            call = await self._client.settle(Request("vote", self.name, opened.item, vote))
            goes_on = call.done and call.reply["outcome"] == "open"
            if not goes_on and call.refusal != "not_the_author":
                return

    def _read_of(self, reference: str) -> Request:
        return Request("reference", self.name, "", {"reference": reference})
