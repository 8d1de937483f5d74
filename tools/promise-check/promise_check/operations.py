"""The encodings of the ledger's operations, written from docs/ledger.md. An operation has the fields of its HTTP call."""

import struct
from base64 import b64decode, b64encode
from io import BytesIO
from typing import Any

from .history import Json
from .payloads import expand_memo, shorten_payload

CURRENCY_DIGITS = " 0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZ"
CREDIT, CREDIT_IN_CURRENCY = 3, 6
# For each type, the operation and its fields in stored order.
LAYOUTS = {
    1: ("deposit", "account amount"),
    2: ("transfer", "debitAccount amount creditAccount"),
    CREDIT: ("credit", "account amount pairNumber sourceShard"),
    4: ("deposit", "account amount currency"),
    5: ("transfer", "debitAccount amount currency legs"),
    CREDIT_IN_CURRENCY: ("credit", "account amount pairNumber sourceShard currency"),
    7: ("withdrawal", "account amount currency"),
    8: ("account_settings", "account overdraftLimit currency frozen"),
    9: ("hold", "account amount currency timeoutMillis"),
    10: ("capture", "debitAccount amount currency legs holdKey"),
    11: ("void", "account holdCreatedAtMillis currency holdKey"),
}
INTEGER_FORMATS = {"sourceShard": "<i", "frozen": "<b"}
OMITTED_VALUES = {"currency": "", "overdraftLimit": -1, "frozen": -1, "holdCreatedAtMillis": 0}
RESULT_NAMES = "ok insufficient_funds overflow malformed wrong_shard already_credited credit_out_of_order".split()
RESULT_NAMES += "disputed account_frozen hold_not_found exceeds_hold".split()


def get_operation_name(write: Json) -> str:
    """A deposit or transfer needs no `operation` field."""
    return str(write.get("operation", "deposit" if "account" in write else "transfer"))


def get_legs(payment: Json) -> list[Json]:
    return payment.get("legs") or [{"creditAccount": payment["creditAccount"], "amount": payment["amount"]}]


def is_credit(record: Json) -> bool:
    return b64decode(record["payload"])[0] in (CREDIT, CREDIT_IN_CURRENCY)


def encode_payload(write: Json) -> bytes:
    """Returns the record payload, as the history holds it, for the JSON body of a write."""
    name, fields = get_operation_name(write), OMITTED_VALUES | write
    if "debitAccount" in write:
        legs = get_legs(write)
        fields |= legs[0] | {"legs": legs, "amount": sum(leg["amount"] for leg in legs)}
    types = [number for number, layout in LAYOUTS.items() if layout[0] == name]
    number = types[-1 if fields["currency"] or len(fields.get("legs", [])) > 1 else 0]
    operation = bytes([number]) + b"".join(_encode_field(name, fields[name]) for name in LAYOUTS[number][1].split())
    return shorten_payload(operation + b64decode(expand_memo(write)["memo"]))


def _encode_field(name: str, value: Any) -> bytes:
    if name == "legs":
        return bytes([len(value)]) + b"".join(struct.pack("<qq", leg["creditAccount"], leg["amount"]) for leg in value)
    if name == "holdKey":
        return bytes([len(value)]) + str(value).encode()
    if name == "currency":
        value = sum(CURRENCY_DIGITS.index(digit) * 37**exponent for exponent, digit in enumerate(reversed(value)))
    return struct.pack(INTEGER_FORMATS.get(name, "<q"), value)


def decode_operation(record: Json) -> Json:
    """Returns the fields that the record's call did not omit. The `memo` of a credit has its origin."""
    stream = BytesIO(b64decode(record["payload"]))
    name, field_names = LAYOUTS[stream.read(1)[0]]
    fields = {field_name: _decode_field(field_name, stream) for field_name in field_names.split()}
    fields = {field_name: value for field_name, value in fields.items() if value != OMITTED_VALUES.get(field_name)}
    return fields | {"operation": name, "memo": b64encode(stream.read()).decode()}


def _decode_field(name: str, stream: BytesIO) -> Any:
    if name == "legs":
        legs = struct.iter_unpack("<qq", stream.read(16 * stream.read(1)[0]))
        return [{"creditAccount": account, "amount": amount} for account, amount in legs]
    if name == "holdKey":
        return stream.read(stream.read(1)[0]).decode()
    integer_format = INTEGER_FORMATS.get(name, "<q")
    (value,) = struct.unpack(integer_format, stream.read(struct.calcsize(integer_format)))
    if name == "currency":
        return "".join(CURRENCY_DIGITS[value // 37**exponent % 37] for exponent in range(11, -1, -1)).strip()
    return value


def decode_result(record: Json) -> str:
    result = b64decode(record["result"])
    return "account_frozen" if result == struct.pack("<bq", 1, -8) else RESULT_NAMES[result[0]]
