"""Writes shop.binpb, shop_pb2.py, shop_pb2_grpc.py and the clients' order.bin to argv[1]."""

import sys
from importlib import import_module, resources
from pathlib import Path

from google.protobuf.any_pb2 import Any
from google.rpc import error_details_pb2
from grpc_tools import protoc

output_directory = Path(sys.argv[1])
include_directories = [
    Path(__file__).parent,
    resources.files("grpc_tools") / "_proto",
    Path(error_details_pb2.__file__).parents[2],
]
protoc_command = ["protoc", *(f"-I{directory}" for directory in include_directories)]
for arguments in [
    [f"--python_out={output_directory}", f"--grpc_python_out={output_directory}"],
    [
        "--include_imports",
        f"--descriptor_set_out={output_directory}/shop.binpb",
        "google/rpc/error_details.proto",
        "google/rpc/status.proto",
    ],
]:
    assert protoc.main([*protoc_command, *arguments, "shop.proto"]) == 0

sys.path.append(str(output_directory))
shop = import_module("shop_pb2")
order = shop.Order(
    customer_name="Morag Quillfeather",
    items=[shop.Item(note="for Ottoline", quantity=count) for count in (1, 2)],
    tips_by_courier={"barnaby": 150, "ignatius": 200},
    signature=b"\x00\xffThistlewood\x01",
)
order.attachments.add().Pack(shop.Item(note="from Peregrine"))
order.attachments.append(
    Any(type_url="type.googleapis.com/loyalty.Card", value=b"\x0a\x08Marigold")
)
unknown_field = b"\xa2\x01\x0aWinterburn"
(output_directory / "order.bin").write_bytes(order.SerializeToString() + unknown_field)
