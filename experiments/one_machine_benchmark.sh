#!/usr/bin/env bash
# Runs each one-machine scenario of docs/reference/benchmarks.md once. It needs 32 CPUs and jq.
#
# Usage: one_machine_benchmark.sh FRESHLEDGER_BENCH [baseline]
#
# `baseline` omits etcd and the options that the first release lacks. Otherwise, etcd must be on PATH.
# An output line has the scenario, operations/s, p50 and p99 in ms, failed calls, wrong answers,
# requests, and the CPU seconds of clients and servers. The p99 and failures of background writes follow.
set -uo pipefail

program=$1
is_baseline=$([[ "${2:-}" == baseline ]] && echo true || echo false)
peer=(--peer etcd)
if $is_baseline; then peer=(); fi

run_scenario() {
    "$program" "${@:2}" --records 1000000 --json | jq --raw-output --arg name "$1" '
        def format_row(name): [
            name, (.operations_per_second | round), .p50_ms, .p99_ms, .failed_count, .wrong_count,
            .request_count, (.client_cpu_seconds, .server_cpu_seconds | if . then round else . end),
            (.background_writes // empty | .p99_ms, .failed_count)
        ] | map(tostring) | join(" ");
        format_row($name), (.peer // empty | format_row(" etcd"))'
}

run_closed_loop() {
    run_scenario "$@" --warmup 1s --duration "${duration:-4s}" \
        --server-cpus 0-7 --client-cpus 8-30
}

run_write_scenarios() {
    local suffix=$1
    shift
    run_closed_loop "shared-writes$suffix" writes "$@"
    run_closed_loop "burst$suffix" writes --batch 256 --concurrency 64 "$@"
}

run_closed_loop checks checks --clients 1000 "${peer[@]}"
run_closed_loop batches checks --batch 64 --concurrency 64 --clients 64 "${peer[@]}"
run_closed_loop mixed checks --clients 1000 --write-rate 5000 --write-clients 1000 "${peer[@]}"
run_closed_loop writes writes --clients 1000 "${peer[@]}"
duration=2s run_closed_loop one-check checks --concurrency 1 "${peer[@]}"
duration=2s run_closed_loop one-write writes --concurrency 1 "${peer[@]}"
run_closed_loop shared-checks checks "${peer[@]}"
run_closed_loop shared-mixed checks --write-rate 5000
run_write_scenarios ""
$is_baseline || run_write_scenarios -expiry --first-attempt-expiry
for client_count in 96 6000; do
    run_scenario "zone-down-$client_count" checks --shards 21 --rate 120000 --batch 4 \
        --write-rate 10000 --duration 12s --warmup 6s --fault zone-down@4s --server-cpus 0-8 \
        --client-cpus 9-30 --clients "$client_count" --write-clients "$client_count"
done
