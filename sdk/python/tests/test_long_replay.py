"""Nobody else can renew a recovered sandbox until its replay has ended."""

import asyncio
import time


async def test_a_replay_outlasts_the_time_to_live(box):
    later = int(time.time()) + 2
    await box.exec(f"[ $(date +%s) -lt {later} ] || sleep 11; echo done >/state")
    await asyncio.sleep(later + 0.1 - time.time())
    await box.update(ttl=7)
    heir = await box.recover(replay=True)
    assert (await heir.info()).expires
    assert await heir.read("/state") == b"done\n"
