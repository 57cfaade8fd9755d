"""The members of one committee, who rotate it and make decisions, properly and improperly.

Nothing here judges a reply. It only acts on replies, and leaves the verdict to the checks.
"""

import asyncio
from dataclasses import dataclass, replace
from random import Random

from . import configs, jury, proofs, wire
from .client import Client, Request
from .cluster import Shape
from .record import Call, now
from .signing import LONG_LIFE_MS, Keyring
from .wire import Json

SHORT_LIFE_MS = 1500
DOOMED_LIFE_MS = 300
DECISIONS_IN_FLIGHT = 12
WAIT_MS = 500
RECOVERY_SHARE = 0.4
VETOED_SHARE = 0.4
STOP_SHARE = 0.15


@dataclass
class Pending:
    """A decision or proposal that was accepted, with the epoch that judges it."""

    request: Request
    judge: Json

    @property
    def subject(self) -> str:
        return "decision" if self.request.kind == "open" else "proposal"

    @property
    def voters(self) -> list[str]:
        if self.subject == "decision":
            return jury.Jury(self.judge, self.request.content["body"]).voters
        return sorted(proofs.proposal_voters(self.judge, self.request.content["body"]))


class Committee:
    def __init__(
        self, network: str, name: str, client: Client, rng: Random, guarded: bool, shape: Shape
    ) -> None:
        """If `guarded`, most of its epochs have safeguards."""
        self.name = name
        self.is_guarded = guarded
        self.has_stoppers = shape.stoppers
        self._ruled = shape.rules
        self._client = client
        self._rng = rng
        self._keys = Keyring(rng)
        self.live = configs.genesis(network, name, self._keys, rng)
        if guarded:
            self.live = configs.guarded(self.live, self._keys, rng, [])
        if shape.rules:
            self.live = configs.ruled(self.live, rng)
        if shape.stoppers:
            self.live = configs.with_stoppers(self.live, rng)
        self._first = self.live
        self._founding: Request | None = None
        self._generation: Json = {"generation": 0}
        self._epochs: dict[str, Json] = {}
        self._removed: list[str] = []
        self._suspects: set[str] = set()
        self._gone: dict[str, set[str]] = {}
        self._slots = asyncio.Semaphore(DECISIONS_IN_FLIGHT)

        self.submitted: list[Request] = []
        """Every open and proposal, oldest first."""
        self.leader = 0
        self.freeze_share = 0.05
        self.revoke_share = 0.0
        """Of rotations, how many revoke keys even with no freeze."""
        self.only_votes = False
        """While set, no new decision expires and none is withdrawn."""
        self.rotating = asyncio.Lock()
        """Held during each rotation. Hold it to stop them."""
        self.last_vote_leaves = asyncio.Event()
        self.executed = asyncio.Event()
        self.rotated_since = 0.0
        """When the latest rotation to execute was proposed."""
        self.decided_since = 0.0
        """When the latest decision to end by votes was signed."""

    async def found(self) -> None:
        """After a wipe, this makes a new committee of the same name and first members."""
        first = await self._client.stamped(self._first)
        self._epochs[wire.epoch_hash(first)] = self.live = first
        self._founding = Request("found", self.name, "", self._keys.found(first))
        await self._client.settle(self._founding)
        await self._read_live()

    async def has_a_dead_founding(self) -> bool:
        """Sends its founding again, as a thief would after a wipe."""
        assert self._founding
        return (await self._client.settle(self._founding)).refusal == "interrupted"

    async def keep_rotating(self) -> None:
        while True:
            async with self.rotating:
                if self._rng.random() < 0.35:
                    await self._doom_a_proposal()
                await self._rotate()
                while self.live["config"]["frozen"]:
                    await self._rotate()
            await asyncio.sleep(self._rng.uniform(0.1, 0.9))

    async def set_frozen(self, frozen: bool) -> None:
        """Rotates until it is so, and a thaw has left no hold. The caller holds `rotating`."""
        usual, self.freeze_share = self.freeze_share, float(frozen)
        while self.live["config"]["frozen"] != frozen or (not frozen and await self._is_held()):
            await self._rotate()
        self.freeze_share = usual

    async def _is_held(self) -> bool:
        read = await self._client.settle(Request("epoch", self.name))
        return read.done and bool(read.reply.get("revocation"))

    async def keep_deciding(self) -> None:
        while True:
            await self._slots.acquire()
            self._client.spawn(self._decide()).add_done_callback(lambda _: self._slots.release())
            await asyncio.sleep(self._rng.uniform(0.05, 0.4))

    def sign_open(
        self, opener: str | None = None, life_ms: int = LONG_LIFE_MS, window_ms: int = 0
    ) -> Request:
        opener = opener or self._rng.choice(wire.voters(self.live))
        names = list(jury.rules(self.live))
        if self._ruled and self._rng.random() < 0.1:
            names = [None, *configs.RULE_NAMES]
        named = wire.without_nulls({"rule": self._rng.choice(names)}) if names else None
        signed = self._keys.open(self.live, opener, self._generation, life_ms, window_ms, named)
        return Request("open", self.name, wire.decision_id(signed["body"]), signed)

    def sign_proposal(
        self, parent: Json, life_ms: int = LONG_LIFE_MS, window_ms: int = 0
    ) -> Request:
        frozen = self._rng.random() < self.freeze_share
        gone, are_stolen = self._gone_after(parent), self._rng.random() < self.revoke_share
        # A key that one rival accused and another only removed would hold all approvals for good.
        are_stolen |= bool(self._suspects.difference(wire.holders(parent), wire.revoked(parent)))
        # A pardon must settle what a thaw must.
        are_stolen |= self._client.is_restored and "pardon" not in parent["config"]
        proposed = configs.successor(parent, self._keys, self._rng, frozen, gone, are_stolen)
        # New rules could take a member's vote, which a freeze forbids.
        if self._ruled and not (frozen or parent["config"]["frozen"]):
            proposed = configs.ruled(proposed, self._rng)
        if self.has_stoppers:
            proposed = configs.with_stoppers(proposed, self._rng, parent["config"].get("policy"))
        if self._client.is_restored:
            proposed = configs.after_restore(parent, proposed)
        self._suspects.update(wire.revoked(proposed))
        proposers = wire.voters(parent)
        if self.is_guarded:
            proposed = configs.guarded(
                proposed, self._keys, self._rng, wire.named_guardians(parent)
            )
            # The checks tell proposals apart by their epochs, so each is proposed once.
            if frozen and not parent["config"]["frozen"]:
                freeze = configs.frozen(parent)
                proposed = proposed if wire.epoch_hash(freeze) in self._epochs else freeze
            if self._rng.random() < RECOVERY_SHARE:
                proposers = wire.guardians(parent) or proposers
        self._epochs[wire.epoch_hash(proposed)] = proposed
        signed = self._keys.propose(
            proposed, self._rng.choice(proposers), self._generation, life_ms, window_ms
        )
        return Request("propose", self.name, wire.proposal_id(signed["body"]), signed)

    def _gone_after(self, parent: Json) -> set[str]:
        """A thaw must revoke each key that any proposal would have, so rivals drop the same."""
        earlier = set(self._removed[-3:-2] if self.revoke_share else ()) - set(wire.holders(parent))
        gone = configs.leavers(parent, self._rng) | earlier | self._suspects
        return self._gone.setdefault(wire.epoch_hash(parent), gone)

    def sign_vote(self, pending: Pending, voter: str, choice: str) -> Request:
        item = pending.request.item
        vote = self._keys.vote(pending.judge, pending.subject, item, voter, choice)
        return Request("vote", self.name, item, vote)

    def some_keys(self) -> list[str]:
        """Members of today, of the past and, if their proposals win, of the future."""
        members = self._rng.sample(list(wire.weights(self.live)), self._rng.randint(1, 2))
        return list({*members, *self._removed[-1:], *self._keys.next_keys(6)[1::2]})

    def accepted(self, opened: Request, view: Json) -> Pending:
        return Pending(opened, self._epochs[view["epoch_hash"]])

    async def open_one(self, life_ms: int) -> Pending:
        """Opens a decision on which nobody votes until `end`."""
        while True:
            request, judge = await self._open(self._rng.choice(wire.voters(self.live)), life_ms)
            if judge:
                return Pending(request, judge)

    async def propose_one(self, life_ms: int) -> Pending:
        """Likewise a proposal. It goes stale unless rotations are held."""
        while True:
            await self._read_live()
            parent = self.live
            request, call = await self._propose(parent, life_ms)
            if call.done:
                return Pending(request, parent)

    async def end(self, pending: Pending, choice: str) -> None:
        """Everybody who can votes `choice`, until the item ends."""
        enders = [wire.author(pending.request.content["body"])]
        if pending.subject == "decision":
            enders += sorted(wire.stoppers(pending.judge))
        voters = self._rng.sample(pending.voters, len(pending.voters))
        for voter in [self._rng.choice(enders)] if choice == "withdraw" else voters:
            item = pending.request.item
            call = await self._vote(pending.judge, pending.subject, item, voter, choice)
            if not call.done or call.reply["outcome"] != "open":
                return

    async def _read_live(self) -> None:
        call = await self._client.settle(Request("epoch", self.name))
        if call.done:
            self._generation = wire.generation_in(call.reply)
            self._adopt(self._epochs.get(call.reply["hash"], self.live))

    def _adopt(self, epoch: Json) -> None:
        # An older epoch is adopted too: if the service goes back, building on it exposes a fork.
        self._removed += [key for key in wire.weights(self.live) if key not in wire.weights(epoch)]
        self.live = epoch

    async def _rotate(self) -> None:
        await self._read_live()
        parent = self.live
        await asyncio.gather(*(self._campaign(parent) for _ in range(self._rng.randint(1, 2))))

    async def _doom_a_proposal(self) -> None:
        ending = self._rng.choice(["reject", "withdraw", "expire"])
        life_ms = DOOMED_LIFE_MS if ending == "expire" else LONG_LIFE_MS
        await self._read_live()
        parent = self.live
        request, call = await self._propose(parent, life_ms)
        if call.done and ending == "expire":
            await self._client.settle(
                Request("proposal", self.name, request.item, {"wait_ms": WAIT_MS})
            )
        elif call.done:
            await self.end(Pending(request, parent), ending)

    async def _propose(self, parent: Json, life_ms: int = LONG_LIFE_MS) -> tuple[Request, Call]:
        request = self.sign_proposal(parent, life_ms)
        self.submitted.append(request)
        return request, await self._client.settle(request)

    async def _campaign(self, parent: Json) -> None:
        started = now()
        request, call = await self._propose(parent)
        self._client.spawn(
            self._client.settle(Request("proposal", self.name, request.item, {"wait_ms": WAIT_MS}))
        )
        body = request.content["body"]
        proposed, delay_s = body["next"], proofs.delay_ms(parent, body) / 1000
        signers = Pending(request, parent).voters
        self._rng.shuffle(signers)
        for count, signer in enumerate(signers, start=1):
            if not call.done or call.reply["outcome"] != "open":
                break
            is_last = proofs.approves_rotation(
                parent, proposed, set(signers[:count]), body["proposer"]
            )
            if is_last:
                asyncio.get_running_loop().call_later(delay_s, _pulse, self.last_vote_leaves)
            call = await self._vote(parent, "proposal", request.item, signer, "approve")
            if is_last and delay_s:
                call = await self._sit_out(Pending(request, parent), delay_s)
        if call.done and call.reply["outcome"] == "executed":
            self._adopt(proposed)
            self.rotated_since = started
            _pulse(self.executed)
            self._probe_after_rotation(parent, request)

    async def _sit_out(self, pending: Pending, delay_s: float) -> Call:
        """Reads an approved proposal until it ends. Vetoes and a withdrawal may race its lock."""
        item, parent, rng = pending.request.item, pending.judge, self._rng

        async def object_to_it(voter: str, choice: str) -> None:
            await asyncio.sleep(rng.uniform(0, 1.5 * delay_s))
            await self._vote(parent, "proposal", item, voter, choice)

        objections = [(wire.author(pending.request.content["body"]), "withdraw")]
        if rng.random() < VETOED_SHARE:
            outsiders = [*self._removed[-1:], *wire.guardians(parent)[:1]]
            objections += [(key, "veto") for key in [*wire.weights(parent), *outsiders]]
        for objection in objections:
            self._client.spawn(object_to_it(*objection))
        while True:
            read = Request("proposal", self.name, item, {"wait_ms": WAIT_MS})
            call = await self._client.settle(read)
            if not call.done or call.reply["outcome"] != "open":
                return call

    def _probe_after_rotation(self, parent: Json, winner: Request) -> None:
        """Tries at once all that the new epoch forbids, while other nodes may not know of it."""
        client = self._client
        for node in self._rng.sample(list(client.urls), 3):
            client.spawn(client.attempt(Request("epoch", self.name), node))
        client.spawn(client.settle(winner))
        client.spawn(self._propose(parent))
        client.spawn(self._decide())

    async def _open(self, opener: str, life_ms: int) -> tuple[Request, Json]:
        """Returns the request, and the epoch that it captured or `None` if it was refused."""
        request = self.sign_open(opener, life_ms)
        self.submitted.append(request)
        call = await self._client.settle(request)
        if call.refusal == "interrupted":
            await self._read_live()
        return request, self._epochs.get(call.reply["epoch_hash"]) if call.done else None

    async def _decide(self) -> None:
        started, rng = now(), self._rng
        openers = list(wire.weights(self.live))
        if rng.random() < 0.1:
            openers = self._removed[-2:] + wire.guardians(self.live)[:1] or openers
        opener = rng.choice(openers)
        life_ms = SHORT_LIFE_MS if rng.random() < 0.08 and not self.only_votes else LONG_LIFE_MS
        request, judge = await self._open(opener, life_ms)
        if judge is None:
            return
        pending = Pending(request, judge)
        await self._intrude(pending)
        if rng.random() < 0.1:
            await self._forge(judge, request.item)
        if rng.random() < 0.1:
            await self._omit_the_generation_id()
        voters = pending.voters
        rng.shuffle(voters)
        lingers_before = rng.choice(voters) if rng.random() < 0.4 else None
        for voter in voters:
            if voter == lingers_before:
                await asyncio.sleep(rng.expovariate(1 / 1.5))
                await self._intrude(pending)
            if rng.random() < 0.05 and not self.only_votes:
                await self._vote(
                    judge, "decision", request.item, rng.choice([opener, voter]), "withdraw"
                )
            if self.has_stoppers and rng.random() < STOP_SHARE and not self.only_votes:
                self._client.spawn(self._try_to_stop(pending))
            call = await self._vote_once_or_twice(judge, request.item, voter)
            if call.is_deferred:
                continue
            if call.done and call.reply["outcome"] != "open":
                self.decided_since = max(self.decided_since, started)
            if not call.done or call.reply["outcome"] != "open":
                break

    async def _try_to_stop(self, pending: Pending) -> None:
        """Races a vote, as a stopper of the captured epoch or of the live one."""
        if stoppers := sorted(wire.stoppers(pending.judge) | wire.stoppers(self.live)):
            stop = self.sign_vote(pending, self._rng.choice(stoppers), "withdraw")
            await self._client.settle(stop)

    async def _vote_once_or_twice(self, judge: Json, item: str, voter: str) -> Call:
        """Now and then a voter approves and rejects at the same time, through two nodes."""
        choices = self._rng.choices([["approve"], ["reject"], ["approve", "reject"]], [14, 5, 1])[0]
        votes = (self._vote(judge, "decision", item, voter, choice) for choice in choices)
        return max(await asyncio.gather(*votes), key=lambda call: call.done)

    async def _intrude(self, pending: Pending) -> None:
        """Votes as one who has no vote on it, signing for the judge or for the live epoch."""
        judge, item = pending.judge, pending.request.item
        recent = [*self._removed[-2:], *wire.holders(self.live)]
        if outsiders := [key for key in recent if key not in pending.voters]:
            named = self._rng.choice([judge, self.live])
            await self._vote(named, "decision", item, self._rng.choice(outsiders), "approve")

    async def _forge(self, judge: Json, item: str) -> None:
        """Passes off an approval as a rejection, and one open's signature as another's."""
        vote = self._keys.vote(
            judge, "decision", item, self._rng.choice(wire.voters(judge)), "approve"
        )
        await self._client.settle(Request("vote", self.name, item, vote | {"choice": "reject"}))
        opened, other = self.sign_open(), self.sign_open()
        await self._client.settle(
            replace(opened, content=other.content | {"body": opened.content["body"]})
        )

    async def _omit_the_generation_id(self) -> None:
        """Signs an open or a proposal as before generations had ids, and then looks for it."""
        whole, self._generation = self._generation, {"generation": self._generation["generation"]}
        request = self.sign_open() if self._rng.random() < 0.7 else self._sign_a_drill()
        self._generation = whole
        await self._client.settle(request)
        read = Request(Pending(request, self.live).subject, self.name, request.item)
        await self._client.settle(read)

    def _sign_a_drill(self) -> Request:
        """Unlike `sign_proposal`, it has no bearing on what later proposals must revoke."""
        proposed = configs.successor(self.live, self._keys, self._rng, frozen=False)
        proposer = self._rng.choice(wire.voters(self.live))
        signed = self._keys.propose(proposed, proposer, self._generation, LONG_LIFE_MS)
        return Request("propose", self.name, wire.proposal_id(signed["body"]), signed)

    async def _vote(self, judge: Json, subject: str, item: str, voter: str, choice: str) -> Call:
        vote = self._keys.vote(judge, subject, item, voter, choice)
        request = Request("vote", self.name, item, vote)
        call = await self._client.settle(request)
        if call.done and call.served_by is not None:
            self.leader = call.served_by
        return call


def _pulse(event: asyncio.Event) -> None:
    """Wakes whoever waits now, and nobody who comes later."""
    event.set()
    event.clear()
