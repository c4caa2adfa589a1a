"""The numbered fields of docs/reference/protocol.md, implemented independently of mpdgram."""

from collections.abc import Mapping

LENGTH_FLAG, CRITICAL_FLAG = 1, 2


def encode_varint(value: int) -> bytes:
    return bytes([value]) if value < 128 else bytes([value % 128 + 128]) + encode_varint(value >> 7)


def take_varint(data: bytearray) -> int:
    byte = data.pop(0)
    return byte if byte < 128 else byte - 128 + (take_varint(data) << 7)


def encode_field(number: int, value: int | bytes, flags: int = 0) -> bytes:
    if isinstance(value, int):
        return encode_varint(4 * number + flags) + encode_varint(value)
    return encode_varint(4 * number + flags + LENGTH_FLAG) + encode_varint(len(value)) + value


def encode_fields(fields: Mapping[int, int | bytes]) -> bytes:
    return b"".join(encode_field(number, fields[number]) for number in sorted(fields))


def decode_fields(data: bytes) -> dict[int, int | bytes]:
    """Returns the last value of each field number."""
    remainder = bytearray(data)
    fields: dict[int, int | bytes] = {}
    while remainder:
        key, value = take_varint(remainder), take_varint(remainder)
        if key & LENGTH_FLAG:
            fields[key // 4], remainder = bytes(remainder[:value]), remainder[value:]
        else:
            fields[key // 4] = value
    return fields
