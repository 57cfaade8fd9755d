import time


def test_a_host_whose_clock_is_minutes_slow_can_open_and_freeze(
    committee, rotate, alice, monkeypatch
):
    true_time = time.time_ns
    monkeypatch.setattr(time, "time_ns", lambda: true_time() - 300 * 10**9)
    assert committee.open(b"rent", alice, no_reference=True).status().tally.outcome == "open"
    rotate(frozen=True)
    assert committee.epoch.config.frozen
