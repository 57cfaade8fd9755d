"""Named credentials beside the load, by docs/limits.md: their scopes, quotas and excesses."""

import asyncio
from collections.abc import Iterable
from dataclasses import replace
from itertools import product

from . import configs, junk, wire
from .client import Request, attestation_of
from .committee import Committee
from .record import TENANT_PREFIX, Call, Credentials, Crowding, now
from .signing import LONG_LIFE_MS, Keyring
from .stage import Stage
from .surfaces import surfaces_for
from .wire import Json

REQUESTS_PER_S = 20
FOUNDINGS_PER_DAY = 3
TIGHT_LIMITS = {"open_per_member": 400, "proposals_per_member": 16, "decisions_per_shard": 3000}
_OWN = dict.fromkeys(("read", "write", "found"), (TENANT_PREFIX,))


class _Tenant:
    """A committee of four equal members that speaks through one credential."""

    def __init__(self, stage: Stage, credential: str, shard: int | None = None) -> None:
        self.name = stage.new_name(TENANT_PREFIX, shard)
        self._stage = stage
        self._credential = credential
        self._keys = Keyring(stage.rng)
        self._epoch = configs.of_equals(stage.cluster.access.network, self.name, self._keys)
        self._generation: Json = {"generation": 0}
        self.members = list(wire.weights(self._epoch))

    async def found(self) -> None:
        await self._stage.client.settle(await self.genesis())
        await self.read_generation()

    async def read_generation(self) -> None:
        self._generation = wire.generation_in((await self._stage.client.settle(self.read())).reply)

    async def genesis(self) -> Request:
        self._epoch = await self._stage.client.stamped(self._epoch)
        return self._request("found", "", self._keys.found(self._epoch))

    def read(self) -> Request:
        return self._request("epoch", "", None)

    def feed(self) -> Request:
        """A read that no removal needs, so no connection may make it past the quota."""
        shard = wire.shard_of(self.name, len(self._stage.placement))
        return self._request("outcomes", "", {"shard": shard, "committee": self.name})

    def open(self, opener: str) -> Request:
        signed = self._keys.open(self._epoch, opener, self._generation, window_ms=LONG_LIFE_MS)
        return self._request("open", wire.decision_id(signed["body"]), signed)

    def removal(self, member: str, proposer: str) -> Request:
        proposed = configs.without(self._epoch, member)
        signed = self._keys.propose(
            proposed, proposer, self._generation, LONG_LIFE_MS, window_ms=LONG_LIFE_MS
        )
        return self._request("propose", wire.proposal_id(signed["body"]), signed)

    async def remove(self, member: str) -> None:
        others = [key for key in self.members if key != member]
        proposal = self.removal(member, others[0])
        await self._stage.client.settle(proposal)
        for voter in others:
            vote = self._keys.vote(self._epoch, "proposal", proposal.item, voter, "approve")
            await self._stage.client.settle(self._request("vote", proposal.item, vote))

    def _request(self, kind: str, item: str, content: Json) -> Request:
        return Request(kind, self.name, item, content, credential=self._credential)


async def _name(stage: Stage, named: Json) -> None:
    stage.cluster.name_credentials(named)
    await stage.hold()
    stage.recorder.add(Credentials(now(), named))


async def _settle_all(stage: Stage, what: str, requests: Iterable[Request]) -> None:
    await stage.expect(what, stage.load.settle_all(list(requests)))


async def change_scopes(stage: Stage) -> None:
    """Try everything with credentials of each scope, change them, kill a leader, and try again."""
    first, second = stage.load.committees[0], stage.load.committees[-1]
    await _name(stage, _scoped(first.name))
    await _try_scopes(stage, [first, second])
    stream = _reads(stage, first, "", "")[-1]
    following = stage.client.spawn(
        stage.client.follow(replace(stream, credential="reader"), stage.nodes[0], None)
    )
    await asyncio.sleep(0.5)
    await _name(stage, _scoped(second.name))
    await stage.expect("a changed credential's stream ends", following)
    victims = await stage.leader_and(0)
    await stage.cluster.kill(victims)
    await stage.cluster.start(victims)
    await _try_scopes(stage, [first, second])


def _scoped(committee: str) -> Json:
    return {
        "reader": {"read": [committee]},
        "writer": {"write": [committee]},
        "founder": {"found": [TENANT_PREFIX]},
        "elsewhere": dict.fromkeys(("read", "write", "found"), (committee + "x*",)),
        "operator": {"read": ["fleet"]},
        "auditor": {"read": ["*"]},
        "prometheus": {"metrics": True},
    }


async def _try_scopes(stage: Stage, committees: list[Committee]) -> None:
    client = stage.client

    async def knock(request: Request, surface: str) -> None:
        if request.kind == "notices":
            await client.follow(request, client.pick_node(), 1.0, surface)
        else:
            await client.attempt(request, client.pick_node(), surface)

    async def try_one(credential: str, committee: Committee) -> None:
        decision = await committee.open_one(LONG_LIFE_MS)
        writes = [committee.sign_open(), committee.sign_proposal(committee.live)]
        requests = [
            *writes,
            committee.sign_vote(decision, stage.rng.choice(decision.voters), "approve"),
            await _Tenant(stage, credential).genesis(),
            *_reads(
                stage,
                committee,
                decision.request.item,
                wire.author(decision.request.content["body"]),
            ),
            *(Request("epoch", name) for name in (committee.name + "xy", "absent", "fleet")),
            *map(Request, ("fleet", "network", "roster", "metrics")),
        ]
        tries = ((each, way) for each in requests for way in surfaces_for(each.kind))
        await asyncio.gather(
            *(knock(replace(each, credential=credential), way) for each, way in tries)
        )
        for subject, write in zip(("decision", "proposal"), writes, strict=True):
            await client.settle(Request(subject, committee.name, write.item))
        await client.settle(Request("decision", committee.name, decision.request.item))

    for credential in _scoped(""):
        trying = asyncio.gather(*(try_one(credential, each) for each in committees))
        await stage.expect("a credential is tried", trying)


def _reads(stage: Stage, committee: Committee, item: str, key: str) -> list[Request]:
    """Every read that shows this committee. The last is a stream."""
    name, page = committee.name, {"limit": 100}
    shard = {"shard": wire.shard_of(name, len(stage.placement))}
    key = key or committee.some_keys()[0]
    return [
        Request("epoch", name),
        attestation_of(name, stage.rng),
        Request("chain", name, "", {"from": 1, "limit": 1}),
        *(Request(kind, name, item) for kind in ("decision", "certificate", "proposal")),
        *(Request(kind, name, "", {"limit": 3}) for kind in ("pending", "history")),
        Request("events", name, "", {"generation": 0, "sequence": 0}),
        Request("outcomes", name, "", shard | {"committee": name}),
        Request("outcomes", name, "", shard),
        Request("epochs", name, "", page),
        Request("inbox", name, "", shard | page | {"key": key}),
        Request("notices", name, "", {"keys": [key]}),
    ]


async def exceed_quotas(stage: Stage) -> None:
    """Go past a credential's quotas on one node, and stay within them on another."""
    quota = {"requests_per_s": REQUESTS_PER_S, "foundings_per_day": FOUNDINGS_PER_DAY}
    await _name(stage, {"metered": _OWN | {"quota": quota}})
    client, (crowded, calm, *_) = stage.client, stage.others([])
    tenants = [_Tenant(stage, "metered") for _ in range(2 * FOUNDINGS_PER_DAY + 1)]
    for tenant, node in zip(tenants, [calm] + [crowded] * len(tenants), strict=False):
        await client.attempt(await tenant.genesis(), node)
    await tenants[0].read_generation()
    await asyncio.sleep(1.5)
    tenant, sent = tenants[0], list[asyncio.Task[Call]]()
    for tick in range(12 * REQUESTS_PER_S):
        sent.append(client.spawn(client.attempt(tenant.feed(), crowded)))
        if tick % 20 == 0:
            sent.append(client.spawn(client.attempt(tenant.feed(), calm)))
            removal = tenant.removal(*tenant.members[:2])
            sent.append(client.spawn(client.attempt(removal, crowded)))
        await asyncio.sleep(0.25 / REQUESTS_PER_S)
    await asyncio.gather(*sent)


async def crowd_a_shard(stage: Stage) -> None:
    """One tenant fills a shard's limits and every node's front, and a leader is killed."""
    await _name(stage, {"hog": _OWN})
    limits = (f"{name}={size}" for name, size in TIGHT_LIMITS.items())
    await stage.expect("the limits are ordered", stage.cluster.order("limits", *limits))
    neighbour = stage.any_committee()
    shard = wire.shard_of(neighbour.name, len(stage.placement))
    split, greedy = tenants = [_Tenant(stage, "hog", shard) for _ in range(2)]
    await stage.expect("tenants are founded", asyncio.gather(*(each.found() for each in tenants)))
    await stage.hold()
    rogue, honest, *_ = split.members
    crowding = Crowding(now(), 0, TIGHT_LIMITS, [rogue, *greedy.members])
    opens, proposals = (range(TIGHT_LIMITS[name] + 20) for name in list(TIGHT_LIMITS)[:2])
    try:
        await _settle_all(stage, "a member's opens", (split.open(rogue) for _ in opens))
        await _settle_all(stage, "its proposals", (split.removal(honest, rogue) for _ in proposals))
        await stage.expect("another member's open", stage.client.settle(split.open(honest)))
        everyone = product(opens, greedy.members)
        await _settle_all(stage, "a committee's opens", (greedy.open(key) for _, key in everyone))
        async with junk.flood(stage.cluster, "hog", greedy.open(greedy.members[0])):
            await stage.hold()
            await stage.progress()
            victims = [await stage.rotation(neighbour)]
            await stage.cluster.kill(victims)
            await stage.expect("the removal ends", split.remove(rogue))
            await stage.progress()
            await stage.cluster.start(victims)
            await stage.recovery()
    finally:
        crowding.end = now()
        stage.recorder.add(crowding)
