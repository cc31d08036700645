"""A TCP proxy on loopback that delays each direction."""

import asyncio
import threading
import time


class DelayProxy:
    """Forwards `port` to `upstream_port`. `delay_seconds` has the delay of requests and that of responses."""

    def __init__(self, port, upstream_port, delay_seconds):
        self.upstream_port, self.delay_seconds = upstream_port, list(delay_seconds)
        threading.Thread(target=asyncio.run, args=(self.serve_port(port),), daemon=True).start()

    async def serve_port(self, port):
        await (
            await asyncio.start_server(self.forward_connection, "127.0.0.1", port)
        ).serve_forever()

    async def forward_connection(self, reader, writer):
        try:
            upstream_reader, upstream_writer = await asyncio.open_connection(
                "127.0.0.1", self.upstream_port
            )
        except OSError:
            return writer.close()
        await asyncio.gather(
            self.forward_stream(reader, upstream_writer, 0),
            self.forward_stream(upstream_reader, writer, 1),
        )

    async def forward_stream(self, reader, writer, direction):
        queue = asyncio.Queue()

        async def write_chunks():
            while True:
                due_time, chunk = await queue.get()
                await asyncio.sleep(due_time - time.monotonic())
                if not chunk:
                    return writer.close()
                if not writer.is_closing():
                    writer.write(chunk)

        task, chunk = asyncio.create_task(write_chunks()), True
        while chunk:
            try:
                chunk = await reader.read(1 << 16)
            except OSError:
                chunk = b""
            queue.put_nowait((time.monotonic() + self.delay_seconds[direction], chunk))
        await task
