"""Follows the fleet committee's orders, so that a running client trusts the nodes that join."""

from __future__ import annotations

import threading
from itertools import islice

from msgspec import UNSET, UnsetType

from .errors import Invalid
from .messages import Endorsement, Link
from .roster import RosterHistory, SignedOrder, keys_put_by
from .transport import Transport, attempts
from .verify import Trust

OPINIONS = 5
"""Histories that are read for a trusted key. None shows a restored fleet's stand-ins."""
MOST_PAGES = 2000
"""About a gigabyte of history."""


class RosterFollower:
    def __init__(self, transport: Transport, trust: Trust) -> None:
        self.trust = trust
        self._transport = transport
        self._histories: dict[str, RosterHistory | UnsetType] = {}
        """For each key that is known to have been in the roster, what shows it to others."""
        self._learning = threading.Lock()

    def trust_for(self, receipt: Endorsement) -> Trust:
        """Knows the receipt's key, if the roster's history can show that it is a node's."""
        if receipt.key not in self.trust.nodes:
            self._learn(receipt.key)
        return self.trust

    def history_for(self, receipt: Endorsement) -> RosterHistory | UnsetType:
        """What a saved proof must carry for a reader who knows only the founding nodes."""
        if receipt.key not in self._histories:
            self._learn(receipt.key)
        return self._histories.get(receipt.key, UNSET)

    def _learn(self, key: str) -> None:
        """Asks each node in turn, since one may lag, or have no trusted receipt for an order."""
        if key in self.trust.distrusted:
            return
        with self._learning:
            problem, is_trusted = None, key in self.trust.nodes
            for _ in islice(attempts(self._transport.deadline()), OPINIONS if is_trusted else None):
                if key in self._histories:
                    return
                try:
                    self._take(self._read())
                except Invalid as invalid:
                    problem = invalid
                if key not in self._histories:
                    self._transport.move_on()
            if problem and key not in self._histories:
                raise problem
            if is_trusted:
                self._histories.setdefault(key, UNSET)

    def _read(self) -> RosterHistory:
        """Only the last page has receipts."""
        fleet: tuple[Link, ...] = ()
        orders: tuple[SignedOrder, ...] = ()
        for _ in range(MOST_PAGES):
            get = self._transport.get
            page = get("/roster", RosterHistory, links=len(fleet), orders=len(orders))
            fleet, orders = fleet + page.fleet, orders + page.orders
            if page.receipts or not (page.fleet or page.orders):
                return RosterHistory(page.charter, fleet, orders, page.receipts)
        raise Invalid("the roster's history has no end")

    def _take(self, history: RosterHistory) -> None:
        self.trust = self.trust.extended(history)
        for key in keys_put_by(history.orders) & self.trust.nodes:
            self._histories[key] = self._histories.get(key) or history
        self._histories.update(dict.fromkeys(history.founders, UNSET))
