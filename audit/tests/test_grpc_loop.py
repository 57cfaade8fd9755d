"""A busy client must not fall behind on gRPC alone."""

import asyncio
import time
from contextlib import suppress
from pathlib import Path

import grpc

from quorate_audit.grpc_loop import Loop

CALLS = 2000
TURN_S = 0.05


def test_many_calls_end_in_one_turn_of_the_loop(tmp_path: Path) -> None:
    """On asyncio's own loop they take about as many turns as there are calls."""

    async def count_turns() -> int:
        async with grpc.aio.insecure_channel(f"unix:{tmp_path}/nobody") as channel:

            async def call() -> None:
                with suppress(grpc.aio.AioRpcError):
                    await channel.unary_unary("/any/Call")(b"")

            calls, turns = asyncio.gather(*(call() for _ in range(CALLS))), 0
            while not calls.done():
                time.sleep(TURN_S)
                await asyncio.sleep(0)
                turns += 1
            return turns

    with asyncio.Runner(loop_factory=Loop) as runner:
        assert runner.run(count_turns()) < CALLS / 2
