"""The asyncio server of late_work.rs."""

import asyncio

JOBS: set[asyncio.Task[None]] = set()


async def run_late_job(client: asyncio.StreamWriter, sleep_count: int) -> None:
    for _ in range(sleep_count):
        await asyncio.sleep(0.7)
    reader, provider = await asyncio.wait_for(asyncio.open_connection("pay.test", 80), 0.001)
    provider.write(b"GET / HTTP/1.0\r\nHost: pay.test\r\n\r\n")
    await asyncio.wait_for(reader.read(), 0.001)
    provider.close()
    client.write(b"finished\n")


async def serve_connection(reader: asyncio.StreamReader, client: asyncio.StreamWriter) -> None:
    while command := await reader.read(1):
        client.write(b"accepted\n")
        job = asyncio.create_task(run_late_job(client, int(command)))
        JOBS.add(job)
        job.add_done_callback(JOBS.remove)


async def main() -> None:
    server = await asyncio.start_server(serve_connection, "127.0.0.1", 80)
    await server.serve_forever()


asyncio.run(main())
