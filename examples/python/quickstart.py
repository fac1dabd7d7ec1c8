"""Shares a document and a folder. Usage: python3 quickstart.py AGENT_SOCKET"""

import secrets
import sys

from ledger import Ledger

ledger = Ledger(sys.argv[1])
access = {"document": "roadmap", "principal": "user:alice"}

ledger.write("/v1/grant", **access, role="editor")
print(ledger.post("/v1/check", **access)["decision"])  # allowed
ledger.write("/v1/revoke", **access)
print(ledger.post("/v1/check", **access)["decision"])  # denied

link = f"link:{secrets.token_hex()}"
ledger.write("/v1/set-parent", document="budget", parent="plans")
for lifetime in ("7d", "0s"):  # allowed, and then denied
    ledger.write("/v1/grant", document="plans", principal=link, role="viewer", expires_at=lifetime)
    print(ledger.post("/v1/check", document="budget", principal=link)["decision"])
