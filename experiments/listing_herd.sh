#!/usr/bin/env bash
# Runs a herd with a zone down beside each rate of listings in the arguments, on 32 cores.
set -euo pipefail
for rate in "$@"; do
    target/release/freshledger-bench herd --nodes 5 --clients 3000 --arrival-window 10s \
        --records 1000000 --server-cpus 0-15 --client-cpus 16-31 --no-floor --json \
        --fleet-clients 500 --check-rate 50000 --write-rate 5000 --listing-rate "$rate" |
        python3 -c '
import json, sys
run = json.load(sys.stdin)
def describe(figures):
    return "{p50_ms}/{p99_ms} ms, {failed_count} failed".format_map(figures)
print("restores", describe(run), "| revocations", describe(run["revocations"]), end="")
if listings := run["background_listings"]:
    print(" |", sys.argv[1], "listings/s", describe(listings), end="")
print(" | wrong", run["wrong_count"])
' "$rate"
done
