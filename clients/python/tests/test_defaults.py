"""What is left unsaid, or is only partly there, is read in the way that pays and leaks nothing."""

import pytest
from msgspec.structs import replace

from quorate import Config, Invalid, verify_chain


def test_a_config_that_says_nothing_of_the_freeze_keeps_it(committee, config, rotate):
    assert not committee.epoch.successor(config).config.frozen
    rotate(frozen=True)
    live = committee.refresh()
    for silent in (config, config.changed(threshold=3), config.safeguarded()):
        assert live.successor(silent).config.frozen
    said = Config.of(config.members, threshold=2, frozen=False)
    for thaw in (said, config.changed(frozen=False), live.config.changed(frozen=False)):
        assert not live.successor(thaw).config.frozen


def test_a_first_page_is_not_taken_for_the_whole_chain(client, committee):
    with pytest.raises(Invalid, match="only a first page"):
        verify_chain(replace(committee.chain(), live=2), client.trust)
