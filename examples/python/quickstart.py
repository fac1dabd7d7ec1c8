"""Grants, checks and revokes. Usage: python3 quickstart.py AGENT_SOCKET"""

import sys

from ledger import Ledger

ledger = Ledger(sys.argv[1])
access = {"document": "roadmap", "principal": "user:alice"}

ledger.post("/v1/grant", **access, role="editor")
print(ledger.post("/v1/check", **access)["decision"])  # allowed
ledger.post("/v1/revoke", **access)
print(ledger.post("/v1/check", **access)["decision"])  # denied
