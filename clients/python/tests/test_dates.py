"""A history goes by the true time, whatever the shard's clocks show."""

import time

import pytest
from test_restores import fleet, restart_with_clock, restore  # noqa: F401

from quorate import Client, Interrupted


def now_ms():
    return time.time_ns() // 1_000_000


def test_slow_clocks_hide_no_decision_and_no_loss(fleet, monkeypatch):  # noqa: F811
    restart_with_clock(fleet, monkeypatch, "-1h")
    while not any("setting it back" in it.read_text() for it in fleet.directory.rglob("node.log")):
        time.sleep(0.1)
    fleet("key", "generate", "alice.key")
    with monkeypatch.context() as slow:
        slow.setenv("LD_PRELOAD", "/usr/$LIB/faketime/libfaketimeMT.so.1")
        slow.setenv("FAKETIME_DONT_FAKE_MONOTONIC", "1")
        slow.setenv("FAKETIME", "-1h")
        signed = ("-k", "alice.key", "--yes")
        fleet("committee", "found", "treasury", "alice.pub", "--threshold", 1, *signed)
        fleet("fleet", "backup", "--out", "backup")
        since_ms = now_ms()
        fleet("decision", "open", "--no-reference", "treasury", "pay", *signed)
        with Client(fleet.cluster) as client:
            (view,) = client.committee("treasury").history(since_ms=since_ms)
        assert view.opened_ms < since_ms - 3_000_000

        with restore(fleet) as client, pytest.raises(Interrupted):
            client.committee("treasury").history(since_ms=since_ms)
