"""Resolves absent names of hot0 at a high rate, so that default settings split it.

Usage: resolve_load.py NODE_COUNT DURATION_S
"""

import asyncio
import random
import sys
import time

from api_client import Client


async def resolve_names(client, end_time):
    while time.time() < end_time:
        await client.send_request(
            random.randrange(int(sys.argv[1])),
            "GET",
            f"/v1/namespaces/hot0/parts/absent{random.randrange(1000)}",
            timeout_s=1,
        )


async def main():
    client, end_time = Client(lambda *arguments: None), time.time() + float(sys.argv[2]) * 0.6
    await asyncio.gather(*(resolve_names(client, end_time) for _ in range(150)))


asyncio.run(main())
