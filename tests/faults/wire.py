"""The little HTTP/1.1 that the clients, the service and the provider need, at a low CPU cost."""

import io
import socket
from dataclasses import dataclass


@dataclass(frozen=True, slots=True)
class Message:
    start_line: list[str]
    headers: dict[str, str]
    body: bytes


class Connection:
    def __init__(self, stream: socket.socket) -> None:
        stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.stream = stream
        self.reader: io.BufferedReader = stream.makefile("rb")

    def send_message(self, start_line: str, headers: dict[str, str], body: str = "") -> None:
        fields = "".join(f"{name}: {value}\r\n" for name, value in headers.items())
        content_fields = f"content-type: application/json\r\ncontent-length: {len(body)}\r\n"
        self.stream.sendall(f"{start_line}\r\n{fields}{content_fields}\r\n{body}".encode())

    def read_message(self) -> Message:
        start_line = self.reader.readline().decode().split()
        headers = {}
        while (line := self.reader.readline()) != b"\r\n":
            if not line:
                raise ConnectionError("the peer closed the connection")
            name, _, value = line.decode().partition(":")
            headers[name.lower()] = value.strip()
        length = int(headers.get("content-length", 0))
        body = self.reader.read(length)
        if len(body) < length:
            raise ConnectionError(f"the body ended after {len(body)} of {length} bytes")
        return Message(start_line, headers, body)

    def close(self) -> None:
        self.reader.close()
        self.stream.close()
