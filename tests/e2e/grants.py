"""Issuers of grants, made with PyJWT, which knows nothing about mpdgram."""

import base64
import time
from pathlib import Path
from typing import Any

import jwt
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey


def replace_file(path: Path, text: str) -> None:
    path.with_suffix(".new").write_text(text)
    path.with_suffix(".new").replace(path)


class Issuer:
    def __init__(self) -> None:
        self.private_key = Ed25519PrivateKey.generate()
        raw_key = self.private_key.public_key().public_bytes(serialization.Encoding.Raw,
                                                             serialization.PublicFormat.Raw)
        self.public_key = base64.b64encode(raw_key).decode()

    def sign_grant(self, name: str, public_key: str, validity_s: float = 3600,
                   **claims: Any) -> str:
        claims = {"sub": name, "key": public_key, "aud": "mpdgram", "role": "driver",
                  "robots": ["*"], "exp": time.time() + validity_s, **claims}
        key: Any = self.private_key
        return jwt.encode(claims, key, algorithm="EdDSA", headers={"kid": self.public_key})
