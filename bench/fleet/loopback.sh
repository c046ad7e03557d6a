#!/usr/bin/env bash
# Plays every share of a fleet on this machine, and merges the results.
# Usage: bench/fleet/loopback.sh PROGRAM PLAN.json MACHINES WORK_DIR. PROGRAM is lifeboat-fleet, with lifeboat beside it.
set -euo pipefail
program=$1 plan=$2 machines=$3 work=$4
mkdir -p "$work"
for ((m = 0; m < machines; m++)); do echo 127.0.0.1; done > "$work/hosts"
start=$(($(date +%s) + 2))
for ((m = 0; m < machines; m++)); do
	"$program" share "$plan" --hosts "$work/hosts" --machine "$m" --start "$start" --port "${PORT:-7000}" \
		--profiles "$work" --data "$work/disk-$m" --out "$work/$start-$m.json.gz" 2> "$work/$m.log" &
done
wait
"$program" merge "$plan" "$work/$start"-*.json.gz
